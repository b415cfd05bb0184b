# A mirror's restart, its join and its memory

## Restart

A mirror of `large`, with 600,000 blobs, reported "checking the blob files" for six minutes. The first guess was that its scan restarts for each
batch of variants. It did, but most of the time had another cause: the benchmark restores a *copy* of the directory. That changes every file's change
time, so each file was hashed, synced three times and recorded in a transaction of its own, on one thread.

The limit for an unchanged directory is one `stat` for each file, an estimated 3 s of CPU at 5 µs. After a copy it is also one read and hash of each, which
took 11 s for the 2 GB below. Both divide between cores. A cold page cache adds the disk's time, which was not measured.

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

## Join

The log of `benchmarks/log_length.sh` with 1 million records makes a mirror of 0.48 GB, which takes 3.9 s at 1 Gbit/s. The leaves and the snapshot take
3 s of CPU time. The target of 108 s at 10 million records leaves about 7 s for the table of each million.

The profile's first entries were the repair queue. The replay queues nothing, but the background scan did, up to 131,072 blobs. Each was queried
again and again, and each change of its phase removed and inserted its listings for about ten builders. The scan now waits during a replay, and a change of
phase leaves the listings alone. A record's claim also read a random page of the table, which is skipped while no pool has been charged.

| 1 million records, alternating, at a load of 120 to 180 | Seconds | CPU seconds | Bytes read |
|---|---|---|---|
| Before | 58, 20, 31 | 34, 28, 40 | 5.9 to 6.8 GB |
| After | 15, 14, 21 | 22, 21, 25 | 3.9 to 4.1 GB |

The changes were not timed separately, and 10 million records were not run again. Even a linear extrapolation gives 140 s, so **the target is missed**.
The table still takes 9 to 14 s. What stands in the way, by the samples of a whole join:

| Share | Work | Cause |
|---|---|---|
| 21% | Decompressing and caching blocks of the state | Each record reads its action's row again. Ids are hashes, so the reads are random, and the cache has 32 MB |
| 19% | Switching and waking threads | Each page of 1 MiB is derived by all cores, and then applied by one, with no overlap |
| 13% | Reading and writing redb's pages | The keys are hashes, and the cache has 2 MB |

The first and the last grow faster than the log. Deriving the table from the state's actions in key order, and loading it sorted, would remove both. It was not
built: the eviction order and a variant's owner depend on the order of the leaves.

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
