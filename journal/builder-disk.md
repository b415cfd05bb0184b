# Evicting by the state of the disk

A builder computed its cache's limit in bytes once, at its start. Ten releases of 2,500 small files used 98% of the inodes and 26% of the
blocks, and all builders stopped at the same release, because they had the same inputs. A restart did not help.

| Option | Result |
|---|---|
| Count each input's inodes, and limit their sum | Rejected by argument: it needs a traversal of every tree at each start, and still ignores what the owner uses |
| Evict only after ENOSPC | Rejected by argument: a long build would run twice whenever the cache has grown |
| **Keep a reserve before each run, and empty the caches after ENOSPC** | One `statvfs` for each run. The ten releases are built without a failed run |

The first version evicted only within a run. A builder that started on a full disk failed its sandbox probe, got no run, and never evicted.
Each probe now frees the reserve first.

Kept outputs are not emptied: any recipe can fill a disk, and would then delete the copies that restore what the mirrors lose.

# Repeating probes

Only probes with a "temporary" error were repeated, and a wrong clock counted as permanent. Every cause can end, so the distinction is gone.
