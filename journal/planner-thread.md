# The planner's thread at the size of `large`

## Problem

`large` needs 4,700 run starts a second, and the thread managed 2,600 at 0.89 cores ([where the time goes](where-time-goes.md)). The goal was 9,400, or 106 µs a run.
**The goal is not reached.** With the first group of changes below, the setup of a full-size run started 5,700 runs a second on a saturated thread, on machines with 5 to 30% of
steal time. That phase has no colluders, so it does not compare with the 2,600.

All local figures are `perf` samples on 32 cores at a load of 100 to 300, which inflates each cache miss.

## Where the thread's time went

| Share of the samples, before | Real `large` at scale 0.1: setup; rebuild | Simulated setup at scale 1, without the store |
|---|---|---|
| Selection, mostly the estimates for 40 to 50 operators' pools | 27; 19% | 30% |
| Applying the log | 14; 13% | 15% |
| The forecast, the new priorities of waiting jobs, and the status | 16; 24% | under 2% in that sample |
| Reports | 8; 9% | 13% |
| Tasks, and the check of their blobs | 2; 6% | 16% |

With 1,000 operators, a job had 10 selections and was planned 56 times for its 16 runs. No function has over 13%, and the largest are those that first read a machine or a job.

## Changes

| Change | Its own gain |
|---|---|
| Actions are encoded for a snapshot, and not after each page | Not measured |
| A vote on a job that waits for its first run plans nothing. A second selection reuses the prices | None visible where few jobs wait |
| During a release's slices, the forecast is repeated when the graph doubles, and not when it grows by 2% | Computed: 2 forecasts' time instead of 50 |
| The forecast's interval counts jobs too, and the status lasts four times as long | Computed: a quarter and three quarters of those scans |
| A listing that equals its slot's occupant reads no job. A task whose closures were confirmed checks no blob. If the started runs suffice in time, no other operator is priced | Together 10% of the planner's samples. The check of blobs had 5% of the thread at full size |
| While the planner has a backlog, a queued run that is in time does not move | 5% more, when forced on. Full selections fell from 81,000 to 30,000 |
| A release's row is read once, and not for each derivation | It had 4% of the thread during the slices of 240,000 packages |

The planner's samples are those from 20 to 60 s of `simulate` on `generate large --seed 11 --scale 0.1 --operator-count 1000`, one run each. They came to 160 µs a run before the last three
rows, and about 135 µs with them.

| Tried | Result |
|---|---|
| Reading the candidates' pools, machines and occupants one level at a time, so that the misses overlap | No gain: 2,981 samples against 2,958 |
| Never moving a queued run that is in time | Together with the next row, the time to 90% of the demand rose by up to 19% in single seeds, so it applies only with a backlog |
| Also keeping a late quorum that is no later than expected | 700 fewer full selections of 30,000 |
| One planner for each platform | Not built. Both would need the state, whose application takes a standby 0.45 to 0.65 cores at 7,000 entries a second |

**What stands in the way** is that application: the store's reads, each of which decompresses a block, and the judge's walk for each colluder's record.
At 10,000 entries a second in a full-size rebuild, they had 25 and 17% of the thread, and the planner's flush 37%.
The planner reads the same state, so it cannot move to another thread without a lock or a copy.

## Sharing a saturated thread

- Platforms admit in round-robin order. The lowest queue fill was the proposed rule, but a saturated planner leaves every queue empty.
- With a backlog, every tenth planned job is an admission. Without one, dirty jobs still go first, because they may join the queue that is admitted from.
- Commands, a log page and a flush each end after 100 ms. A page of a fixed length would have let flushes starve the log.
- A superseded job without a started run returns to the background's queue. Applying that to all background work, such as that on doubtful inputs, made `largest-abstain` 3.7% slower at p99 in 16 seeds.
  The narrower rule was measured only with the later changes of this file, which together gave 0.99 times that p99 and 0.89 times its p100.

With the first group of changes, the mean p99 of `deep`, `large` and eight variants of `benchmarks/derive_workload.py` at scales of 0.03 to 0.05 was 0.89 to 1.04 times the earlier one, in 4 to 16 simulated seeds.

## The takeover

At full size one takeover took 11.8 s in one command, and the dispatchers' sessions timed out. A node that lost the role had dropped its graph, and read 200,000 packages again when the role returned.
Now it keeps the graph, and frees its jobs on another thread. The jobs of the open actions, which took 1 to 2 s, are opened in batches during the warm-up, or when a report names them.
A node that restarts and takes over before its standby has read the graph still reads the rest in one command.

## The first run

The first run of `large` started 27 s after publishing, against a target of 10 s. **That is not the planner's time.** No derivation opens until the state has compared the whole release with its parent, and
the first run follows [0.1 s later](release-slices.md#measurements). For 240,000 new packages that comparison took 15 s of the thread's CPU time, of which 12 s were the store's reads of trie nodes and packages.
The log's leader does the same work first. A later full-size run still started after 36 s, nearly all of it before the slices reached the changed packages.
