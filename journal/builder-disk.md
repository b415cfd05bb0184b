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

## The exact rules

These are the rules of release 0.2.0 beside `max_cache_bytes` and `max_output_bytes`.

Whatever those limits allow, a run starts with room for its missing inputs and its `resources`, plus a tenth of the disk
(at most 4 GiB) and a quarter of its inodes (at most a million). For that the builder evicts unused inputs, derived
trees and served blobs in equal proportions. If the disk fills during a run, it evicts all of those, limits its kept
outputs to a quarter of the space that is free or theirs, and repeats the run once.

If a builder cannot write an output, the record waits until a mirror has confirmed that blob, and is discarded if none
does.
