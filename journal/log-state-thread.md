# The log's serial thread

## Problem

After [log-speed.md](log-speed.md) the log took 46,000 to 51,000 records/s against a target of 80,000, with an acknowledgement p99 of
62 to 116 ms against 50. Those changes had also raised the time until a record is visible from 43 to 78 ms, a follower's CPU from 48 to
57 us a record, and the heap from 315 to 428 MB.

All figures here are from one 8-core virtual machine (EPYC, Zen 5) on a shared host, where **repeats differ by up to 25%**. Five replicas
saturate its cores, so the serial limit was measured with one, which gave the same 45,000 records/s as five on 32 cores. Every build
after the first two rows has frame pointers and the AVX-512 backend of curve25519-dalek.

## Roofline

| Resource | For a record, before | Allows |
|---|---|---|
| Cores | 280 us over five replicas, a third of it curve arithmetic | 114,000/s on 32 |
| The leader's screening and applying, which exclude each other | about 20 us | 50,000/s |
| What that work must compute: two SHA-256 hashes, an encoding, 0.8 walks of a draw, a twelfth of a binding | about 4 us, estimated | 250,000/s |

The gap was cache misses. The profile was flat, and its largest entries were the first reads of a record or a row, such as
`Action::get_format`. One thread decoded a record, a second screened it, a third decoded it again, and any thread of the blocking
pool applied it, with rows that yet other threads had loaded. The parallel prefetch had added to that.

## Throughput

`hearth-bench log --replicas 1 --records 200000 --no-audit`. Each row adds to the last one that was kept. A pair of ranges comes from alternating runs.

| Change | Records/s, thousands | Also |
|---|---|---|
| Reference, 3140615, one run | 51 | |
| Start, c2c617e, one run | 46 | 2.8 cores at 25,000/s |
| AVX-512 curve arithmetic, one run | 43 | the multiplication falls from 1.2 to 0.55 of the time of point decompression, in batches of 256 |
| One thread decodes, screens and applies; no parallel prefetch | 46, 53 | 2.2 cores at 25,000/s |
| An action's row is written back, not through; signatures move to a ring | 57, 65 | 1.9 cores |
| A snapshot after 10 s or 16 MiB instead of 1 s | 55 to 69, four runs | |
| Names inline (`smol_str`); **dropped** | 51 to 58, four runs | |
| A group's signatures in one batch; a checkpoint after 512 leaves | 56, 58, with inline names | 51 instead of 57 us a record; visible after 21 ms instead of 51 |
| Groups close at 256 submissions instead of 4,096 | 59 to 64, then 64 to 78 | heap 280, then 247 MB |
| `Outputs` is a sorted slice instead of a B-tree | 55 to 64, then 59 to 71 | medians 57 and 66, of five |
| A pass that reads each action before its record, to overlap the misses; **dropped** | 59 to 71, then 60 to 70 | |
| 8 MiB of the Raft log in memory instead of 32, and no rows of the last snapshot | 59 to 71, then 57 to 70 | heap 228, then 168 MB |
| Those rows stay until the next snapshot starts; one lookup of the draw rule | 71 to 79, then 65 to 90 | medians 75 and 79; heap 176, then 222 MB |

I expected much from inline names, because every thread counts references to the one `out`. The profile did not change.
A follower also verifies later commands while it applies earlier ones, which one replica does not show.

The thread is still saturated, at 13 us a record under the profiler: the judge 25%, a binding's rows 20%, screening 15%, leaves
10%, admission 10%. Not built:

| Option | Expected gain | Why not |
|---|---|---|
| Hash and write leaves on a second thread | 8% | snapshots and reads of recent leaves would have to wait for it |
| Read a binding's package, spec and producer ahead, without the lock | 7% | it needs a second, concurrent cache; a real rebuild binds an action while these are still cached |
| Skip the walk below the least number of vouchers that can pass | 2% | too little for a change to the judge |
| Huge pages | unknown | they tripled a replica's memory ([real-path.md](real-path.md)) |
| A log-structured store in place of redb | none at this size | snapshots are 4% of a replica's samples now, and off the serial thread |

## The tail

A build that logged every slow step, with three replicas at 25,000 records/s, showed requests of over 35 ms only at snapshots.

| Cause | Pause | Change |
|---|---|---|
| A snapshot began by encoding up to 12,000 dirty actions | 27 to 40 ms | an action that needs no votes is written through |
| The map of changed rows grew, apparently | 14 ms | it starts with the last one's length |
| The snapshot's `fdatasync` delayed the Raft log's | 16 to 74 ms | `sync_file_range` in 64 steps first |
| All replicas reached the limit with the same entry | both of the above, on all at once | each draws its limits from a half to the whole |

Beside 100 MB of dirty pages, the longest small `fdatasync` took 50 to 84 ms with one flush and 3 to 5 ms with steps, in eight runs each on two machines.
[log-storage.md](log-storage.md) dropped the same steps when snapshots were small and the tail was elsewhere.

**The gain in p99 is not shown.** The host was busier by then, and the ranges overlap (four alternating runs each):

| Acknowledgement p99 at 25,000/s, ms | Three replicas | Two |
|---|---|---|
| Before these changes | 49 to 102 | 58 to 142 |
| All but the steps | 56 to 109 | 69 to 211 |
| All | 47 to 150 | 64 to 96 |

A release of 21,000 packages still occupies the thread for 0.6 to 0.9 s.

## Result

c2c617e against all changes, alternating. Five replicas on 8 cores are bound by CPU, so these show no target met.

| `hearth-bench log` | Figure | Before | After |
|---|---|---|---|
| `--records 200000 --rate 12000 --levels 20`, three runs with the audit and no violation | Records/s | 21,400 to 24,600 | 29,300 to 32,300 |
| | A follower's CPU for a record | 52 to 60 us | 40 to 46 us |
| | Acknowledgement p99 | 131 to 235 ms | 45 to 90 ms |
| | Visible on every replica, p50 | 96 to 134 ms | 41 to 54 ms |
| | Heap | 260 to 272 MB | 197 to 214 MB |
| | The audit, records/s | 33,900 to 39,800 | 39,800 to 43,700 |
| | A restart, which now replays more | 0.4 to 1.2 s | 1.2 to 1.8 s |
| | Schedule to Seed just after the load, p50 | 8.3 to 10.2 ms | 8.0 to 14.3 ms |
| `--records 16 --latency-seconds 0`, four runs | Schedule to Seed on an idle log, p50 | 6.2 to 7.7 ms | 6.0 to 7.5 ms |
| `--replicas 1 --records 1000000`, one run | Records/s; heap | 38,100; 432 MB | 52,500; 215 MB |
| `--records 60000 --batch-length 1`, two runs | Records/s | 10,000 to 10,200 | 11,000 to 11,900 |
| `--round-trip-ms 80 --records 60000 --packages 60000`, one run | Records/s; first publication | 20,100; 6.9 s | 26,300; 7.2 s |

## A no-op run

`generate noop --scale 0.1 --unlimited-links` and `run --policy three`. The first three counts are from the replicas' metrics and
`perf stat` at 1,150 runs/s, and the others follow from them and the code.

| For each run, over five replicas | Count |
|---|---|
| Append requests | 1.04 |
| Commits | 0.065 |
| Context switches | 6.4 |
| Seeds | 0.034 |
| Raft requests, without heartbeats | 0.52 |
| `fdatasync`s | 0.33 |
| Checkpoints; their signatures and checks | 0.011; 0.11 and 0.5 |

So the counts were already low, and were left. The avoidable cost was snapshots, 11% of the replicas' samples, and reads of
rows that a snapshot had just dropped from memory. In three alternating runs the replicas took 2.45 to 3.25 ms a run before
and 1.67 to 2.21 ms after. The later build also has changes to the other roles, and ran at 740 to 940 runs/s instead of 525 to 693.
**The budget of 1 ms is missed.** What remains is HTTP and Raft 45%, applying 22%, signatures and VRF proofs 17%, `fdatasync` 6% and
checkpoints 5%. About half of it is the fixed cost of 73 commits a second.

## Queues of requests

Each kind of request to a replica has its own queue. A request that does not fit, or that cannot start in time,
gets 429. `LogClient` then backs off, from 250 ms to 4 s. It sends no second copy of an append to a leader that is slow.
These are the limits of release 0.2.0:

| Requests | In progress | Waiting |
|---|---|---|
| Appends | 32,768 submissions, in 64 groups that close at 256 | 32,768 requests, 256 MiB and 1 s. A `Schedule` has no time limit |
| Appends of one address, or IPv6 /64 | 2 MiB, so a flood of forged submissions delays others only by that much work | 1 s |
| The last 64 entries, and separately the last 1,024 | one read for every four cores, and at least 2 | 4,096 requests and 1.5 s. One address has at most 64 there, and its others wait for up to 1 s |
| Attestations of receipts and entries | the same | 4,096 requests and 1.5 s |
| Confirmations | the same | the same |
| Other reads, with bodies of up to 256 KiB | the same | the same |
| Reports on one channel's releases | a fifth of a thread. Requests for the same report share it | the same |

A wait for a release polls a report that is computed at most once in 100 times its CPU time, and ends only on a signed,
linearizable one. A replica spreads each channel's watchers to 33 polls a second, so each waits 0.2 to 60 s between
polls.

The leader's quotas never let a duplicate or an invalid submission reach the Raft log. One exception lets a whole trie
commit at once: a signed batch or release that links to an earlier batch of its request is charged and proposed before
its other links are checked. The quotas' buckets are full when a replica starts.
