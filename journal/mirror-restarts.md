# A mirror's restart, its join and its memory

## Restart

A mirror of `large`, with 600,000 blobs, reported "checking the blob files" for six minutes. The first guess was that its scan restarts for each
batch of variants. It did, but most of the time had another cause: the benchmark restores a *copy* of the directory. That changes every file's change
time, so each file was hashed, synced three times and recorded in a transaction of its own, on one thread.

The limit for an unchanged directory is one `stat` for each file, about 3 s of CPU. After a copy it is also one read and hash of each, about 10 s for
these 2.5 GB. Both divide between cores. A cold page cache adds the disk's time, which was not measured.

| Repeated work | Now |
|---|---|
| A pass at the start, and another once the mirror had caught up | The request ends the first |
| A pass, and a read of every live derivation, for each batch of variants that a handover located | Only the handover repeats |
| Two `stat` calls for each file, on one thread | One, in eight ranges of ids |
| Random reads of the table for the live outputs | They are sorted |
| Three syncs and a transaction for each changed file | One `syncfs` and one transaction for up to 1,000 files of up to 1 MiB |
| Seven reads of rows to charge a changed file again | One, if its size is the same |

A changed file is still hashed and synced before it counts, so [both invariants](mirror-deletions.md) hold. `syncfs` is used only where it reports errors.

A fixture log had 200,000 packages, each with an accepted output and two variants of up to 7 kB. Its peer was a stub without blobs. `chmod` stood
for the copy. The versions alternated on 32 cores at a load of 130 to 280. No change was timed by itself.

| Until `/health` is 200 | Before: seconds; CPU seconds | After |
|---|---|---|
| 600,000 blobs on a tmpfs, after SIGKILL | 12.3, 12.9, 19.4; 15 to 17 | 4.5, 5.2, 10.9; 11 to 12 |
| The same, copied | 47, 80, 155; 48 to 56 | 10.6, 8.0, 16.1; 22 to 23 |
| 60,000 blobs on a busy disk, copied | 274 (one run); 26 | 1.2, 4.3; 2.7 |

The first handover of a table still ends with a second pass if it has found copies, because the queue may have dropped lost outputs.

## Shrinking a pool

`Pool::shrink_to` read every account for each claim that it dropped. It also searched for the oldest claim from the start, past every row that the
transaction had deleted, which is quadratic. It now keeps the accounts in a heap, each with a cursor. An update drops at most 1,024 claims of a pool,
and a task repeats it until the pools fit. So a pool can exceed its capacity for some seconds, within `min_free_bytes`.

With the 400,000 variants above and a quota for 15,000, the mirror was healthy after 16 s at a load of 270, and within its quota about 20 s later.

## Memory

`benchmarks/large_release.py` on `large --scale 0.25 --operator-count 12 --unlimited-links`, one run on six cores:

| Heap | The mirror | A replica |
|---|---|---|
| Once the base release is applied | 358 MB | 250 MB |
| Once the change is applied | 544 MB | 331 MB |
| After three calls of `status` | 581 MB | 293 to 326 MB |

Of the difference, 116 MB is the evidence's cache of objects, which the list for searches fills, and up to 20 MB the cache of blobs. The repair queue was
empty. The rest was not attributed. What stands in the way of 1 GB is the log's state, which tracks every unfinished derivation in memory:
it takes [0.71 to 0.75 GB](release-slices.md#measurements) on a replica at scale 1. Nothing was changed.
