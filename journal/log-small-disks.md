# Replicas whose disk is smaller than their data

A running replica fits on a disk that is smaller than its sources, by the blob store, and than its uncompressed log, by archives. Both ran only as background
tasks of a replica that had recovered. So a join, a recovery, a restore and an accepted loss each needed the whole size, and failed on the disk that had held the data.

**Invariant.** A copy of the log or of the sources compresses or offloads while it runs, and a read never takes the space of an upload.

## Sources

**Only the eviction by a recovery remains of this part.** Commit ebda6c19 has the rest, which was undone. An independent model-run check found eight regressions in it, two of them worse than the bugs that it fixed:

| Script in tests/system/log | What went wrong |
|---|---|
| `publish_trusts_damaged_object` | HEAD answered 200 for a truncated object, so a release was acknowledged without its source |
| `restore_ignores_encoded_prefix`, `rollback_hides_offloaded_sources` | With a literal prefix beside the encoded one of a58d3112, `restore` took an older backup, and a58d3112 found no offloaded source |
| `restore_offloads_below_mount_point`, `restore_waits_for_stalled_store`, `restore_as_root_blocks_offloading` | `restore` wrote into an unmounted store, waited for a hung one, and left directories of root there |
| `small_reads_starve_large_source`, `compressible_sources_are_read_slowly` | The limit on reads starved some of them |

The eviction by a recovery or an upload caused none of these, and was restored. Two further checks found four regressions in it, and [that by uploads](bugs/log/upload_chunks_wait_for_evictions.md) was undone again. These were the designs:

| Design | Result |
|---|---|
| Start the background eviction before the recovery | Rejected by reading. It moves only blobs that are 10 s old, so the copy still fills the disk and fails, again and again |
| A recovery passes every blob beyond `max_local_blob_bytes` to the store | Rejected by reading for a recovery, which a slow store would then delay although the disk has space. `restore` did this, which was undone |
| **A writer that lacks space evicts first** (`free_space`) | Built, for recoveries and uploads. A recovery copies in batches that fit |
| That writer waits until the store's marker stops answering | The first draft. One hung object would hold a recovery for good, and a hung store each chunk of an upload for 10 s. It now waits 3 s, and if no eviction has ended by then, not at all for 30 s |
| Serve reads from the store without a local copy | Not built. Ranges, deltas and the checksums of frames all read a local file |
| **Reads of the last 10 s take at most half of the free space** | Built, and undone. With five readers, the disks of 96 MiB held 6 or 7 sources of 4 MiB, and a source of 24 MiB was published in 2 s |

A replica with stubs evicted in the background before it has applied the `Rules` leaf, so the replay has space for the index.

## The Raft log

An archive holds only committed entries, so a recovery needs a committed index. It takes the highest that a replica with its source's log reports. After an outage of all
replicas none has applied anything, so a probe now reports the saved committed position if that is higher. A replica of a58d3112 does not, and a copy from only such
recovering peers stays uncompressed.

The base of an epoch is hashed and sent uncompressed, as a58d3112 does. One Zstandard stream would have changed both. Instead each chunk of 2 MiB is compressed into a fixed slot
of a sparse file, so repeated and concurrent transfers still write equal bytes. The file has a new name, which a58d3112 removes like its own. Building the next Raft directory
before the signatures was rejected, because a signer that restarts removes it. A signer instead estimates its size once it has the base, and refuses before any replica promises.

## Cost

- A long recovery compresses each segment between two requests, instead of in the background.
- A proposal that was made before a replica changed its release must be made again.
- The estimate can refuse an epoch that would just have fitted. On a file system without sparse files the base takes its uncompressed size.
