# The replica's index

## Problem

A replica must answer for 100 million records within 4 GB and be ready 10 s after a restart, without putting a B-tree
commit on the acknowledgement path.

## Design

Only the Raft log is synced before an acknowledgement. Leaves and hashes go to flat files, where a tile is one byte range.
One redb row per action lists its records' leaf indexes, so the B-tree has a twelfth as many keys as there are records.
Changed rows collect in a map that a thread commits every 3 s, after syncing the files. A restart truncates the files to
that snapshot and replays the rest.

redb checks no page on a read, so rows and leaves carry CRCs, and every use of redb catches panics. Exiting on corruption
would turn one flipped bit into an outage of that replica, so it deletes the index and starts again in the same process.

## Measurements

One replica with 24 million records, on tmpfs, on a machine at a load average of 35 to 100
(`hearth-bench log --replicas 1 --records 24000000 --batch-length 64 --no-audit`). 100 million would take about 50 GB,
which no available disk had, so that figure is extrapolated and cold reads are unmeasured.

| | 24 million | Growth |
|---|---|---|
| Disk | 11.7 GB: Raft 4.0, leaves 5.3, hashes and offsets 1.1, rows 1.3 | linear, 500 bytes per record |
| Heap | 1.0 GB (0.86 GB at 3 million) | bounded by a 512 MiB page cache and three row maps |
| Lookup p99, cached | 4.4 ms | one B-tree descent and two reads per entry |
| Append rate | 100,000/s at first, 67,000/s in the last million | unclear: the machine's load varied |
| Start, serial scan of the Raft log | 1.4 and 2.2 s | linear: 6 to 9 s at 100 million |
| Start, 8 segments at once | 0.6 and 0.9 s | linear: 2.5 to 4 s at 100 million |

A start reads the whole Raft log, because a replica must know that its log is intact before it votes. From a cold disk
17 GB will not be read in 10 s below 1.7 GB/s. Skipping sealed segments would fix that, and weaken recovery.

## Tried without a gain

I suspected that a snapshot's fsync delays the Raft log's and causes the acknowledgement tail, and wrote the files back
in 512 KiB steps with `sync_file_range`. On an idle machine at 25,000 records/s:

| Ack p99, three runs | Disk | tmpfs |
|---|---|---|
| one fsync | 34, 48, 67 ms | 30, 27, 52 ms |
| small steps | 35, 39, 40 ms | 26, 37, 27 ms |

The tmpfs runs, where the change does nothing, differ as much as the disk runs. Most of the tail is not the disk, so the
change and its `unsafe` call were dropped.

## The full 100 million

A later run had room in tmpfs (`--replicas 1 --records 100000000 --batch-length 64 --no-audit`, load 20 to
130). It appended 100,000 records/s on average and 92,500/s at the end. Lookup p99 was 2.2 ms, the heap 1.2 GB, and the
replica was ready 4.9 s after a restart, more than the 2.5 to 4 s extrapolated above. Cold reads remain unmeasured.
The page cache was later cut to 16 MiB ([log-memory.md](log-memory.md)).

## The index of release 0.2.0

| Path in `data_directory` | Holds | If it is lost or damaged |
|---|---|---|
| `index/leaves`, `offsets`, `hashes-L` | the leaves in compressed blocks of 64, and the tree's hashes above them | rebuilt from `raft/` |
| `index/rows.redb` | the last 16 MiB of changes to the state, which is actions, derivations, releases and objects by key; and the list of runs | rebuilt from `raft/` |
| `index/rows.runs/` | the older rows, in *runs*: immutable, sorted and compressed files, which are merged in the background | rebuilt from `raft/` |

The index is saved after a random 5 to 10 s, or 8 to 16 MiB of changed rows, which bounds what a restart replays. A
start verifies only `rows.redb` and the end of the tree. The runs are verified in the background, then and daily, at
64 MB/s. A merge of runs waits until twice their size is free.

Replicas compare their blob lists every 2 to 60 s and copy what they lack. They hash every blob at start and daily.

When root runs `hearth fsck log`, it creates files as the owner of the data directory.
`hearth audit --log --explain-actions` lists the scheduled actions that no release resolves to. Replaced speculative
inputs leave some of those.
