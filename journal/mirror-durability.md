# When a mirror may say that it holds a blob

## Problem

Runs on separate machines at 8aa4b1e showed four faults.

- After a power loss each mirror held over 3,000 empty files for minutes, and reported them as present. Uploads were renamed
  into place without a sync, and presence meant that a file existed.
- After all mirrors lost their disks, nothing was listed as lost for 100 s and `/health` said ok. Each blob needed four failed
  downloads, and the first attempts of all blobs came before any second one.
- 147 accepted outputs never came back. A rebuild was the only remedy, although builders had just produced those bytes.
- With one mirror down, 30% of dispute diffs failed, because a variant stayed on the one mirror that received it.

## Options

**Surviving a power loss.**

| Option | Verdict |
|---|---|
| Sync each file before its rename | Chosen. Stored then means durable, so speculative outputs and variants need no second state. |
| Sync the file system once a second, and hash the newer files after a crash | Not built. A scheduler that needs three synced copies would wait up to a second for each level of the graph, and `syncfs` also waits for other programs' writes. |
| Hash every file at each start | Not built. At 1 GB/s a terabyte takes 17 minutes. |

Syncing does not cover files that 8aa4b1e wrote, a partial restore or a deletion. So the table records each verified file's size
and change time, and any other file is hashed before it counts.

**Finding damage.** `inotify` reports deletions at once, but nothing that happened between runs and no failing disk, so it needs a
scan beside it. The scan alone was kept. The table is ordered by hash, so each step of 1,000 rows is a uniform sample: damage to
1% of a store of any size escapes one step with probability 4e-5 (computed). One lost file among millions takes a whole pass,
but any request or query for it finds it at once.

**Locating copies.** Missing blobs are queried 5,000 to a request, in place of one download attempt each.

**The table.** The hash table in an unnamed file was rebuilt from the whole log at each start, and the quotas were in memory.
Both moved to redb. `hearth-store` was passed over for this table: scans and eviction need ordered ranges and many writers.

**Variants.** Evicting the largest first keeps the most disputes, but a full budget then never admits another large one. Evicting the
oldest first lets a colluder's flood displace everything. The rule of the upload quota, oldest of the largest account, has
neither fault. Dissent from an accepted output goes before any variant of a dispute.

## What failed

The first scan recorded each deleted file in a transaction of its own, and counted about 900 a second on a loaded machine. One
transaction now covers a step.

A mirror that started on an empty disk answered 404 until it had asked the builders for a blob, so installs failed for about 9 s. It now
answers 202 from the start of the replay.

Each upload waited for the table's one writer on a thread of its own. On a slow disk that made 512 threads, so at most 24 now wait.

## Result

`benchmarks/mirror_faults.py` on 11 machines, one run. Each fault hit all three mirrors at once.

| Fault | Outputs lost | Healthy again after | Rebuilds | Slowest release (usually 1.6 s) |
|---|---|---|---|---|
| Power loss | no empty file | 2.0 s from the restart | not counted apart | 14 s, of which 10 s without mirrors |
| Empty disks at a restart | about 10,000 | 56 s | 1,067, with the row above | 12.8 s |
| Disks emptied during the run, the builders' too | about 18,000 | 172 s | 17,642 | 34.6 s |

An output that a reader has requested is rebuilt after 5 s, even if it waits in a builder's queue of uploads. All 26,733 outputs ended with
three copies, and installs failed only while no mirror ran.
