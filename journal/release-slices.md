# Releases in slices

## Problem

A release was one step of the state machine: under the replica's write lock, and on the scheduler's thread for polls. A change of
40,000 packages froze every scheduler for 3 s. From 200,000 the log answered confirmations with 503, and with 600,000 open
derivations a new planner needed 17 s to start.

## Options

| Option | Verdict |
|---|---|
| Compute the difference on other threads from a snapshot, and log only its application | Not built. A follower that is slower than the leader stops at the first continuation until its own computation ends, with every later entry behind it. The store has no snapshot of its changed rows either. |
| Each node slices by its own clock, without leaves | Wrong. A `Schedule` item applies only if its derivation is open, so replicas would fork. |
| Reject a release while its parent is pending | Not built. A queue is only the rows between two sequences. |
| Keep the work in progress in rows | Not built. About 300 bytes for each derivation would be written and deleted again. |
| Open derivations before the release is validated | Not built. It would start the first run at once, but an invalid release would need a rollback. |
| **A deterministic budget for each leaf, and a plan in memory that a restart computes again** | Chosen. |

The plan reads only objects and the channel's own rows. So the table of dependents became one for each channel, and a member's row keeps
its previous value. The costs of the steps are now part of the rules, and two tests pin the resulting slices.

Other entries lie between slices. Uses therefore end with dependents first: in any other order a restarted node would lack an edge that a
running one has. A trie node's row has its package count, so that replicas agree on the size of a release before they have read it.

## The same pause elsewhere

| Step | Change |
|---|---|
| A binding that finishes or blocks all its dependents | A queue of deferred updates, and `DerivationSlice` leaves |
| A report on a superseded release read every replaced row under one lock | 128 rows for each lock |
| A report on any channel scanned the unfinished work of all | An index for each channel |
| Ranking packages by dependents took a pass for each 64 of them | Min-hashes choose five candidates for each rank, which are counted exactly |
| A command held 2 MiB of objects | 512 KiB |
| The planner read a subscriber's release, and the dashboard a catalog, in one step | Slices, and a lock for each object |
| A takeover read every open package | Each node keeps the graph |
| Polls waited for entries and reports | The dispatcher has its own thread |

**Wrong guess.** Slices alone were expected to keep runs starting. But each opened derivation was dirty, the planner plans no job while one
is, and a lagging scheduler applies slices back to back. Its queues were empty in several samples during a release. Now only a derivation
whose inputs have outputs is dirty.

## Measurements

`benchmarks/large_release.py` on `large --operator-count 12 --unlimited-links`, with one mirror, on 32 idle cores and a tmpfs. Two runs at
scale 1 and one at 2.5, without alternating runs of an earlier version. No change was timed by itself.

| Scale 1 | Base: 240,000 new packages | Change: 200,000, superseding the unfinished base | Target |
|---|---|---|---|
| Until the core package is opened | 8.6 to 10.9 s, and the first run 0.1 s later | **17.6 to 18.0 s** | 10 s |
| Until the release is applied | 50 s | 66 to 70 s | |
| Confirmations: p99; maximum | 103 to 108 ms; **0.43 to 0.74 s** | 67 to 85 ms; **0.45 to 0.78 s** | 100 ms |
| A query on the dispatcher's thread: maximum | 45 to 53 ms | 31 to 34 ms | 100 ms |

Afterwards `status` took 0.9 to 2.0 s. The heaps were 0.79 to 0.88 GB on schedulers, 0.71 to 0.75 GB on replicas and **1.9 GB** on the mirror,
which had answered those calls. With the planner and the log's leader paused together, the successor requested its first draw after 2.3 to 2.4 s.
At scale 2.5 the first run started after **33 s**, and the run was stopped at 170 s, before the release was applied.

## Reading ahead

A profile of one replica at scale 0.5 showed that planning is the store's random reads. The change renames a tenth of the packages, so nearly
half of the trie differs, and it is compared once in each direction.

| Share of planning the change | Trie nodes and packages | Members | Dependents | Of all those: zstd; `pread` |
|---|---|---|---|---|
| | 62% | 19% | 7% | 27%; 15% |

| Option | Verdict |
|---|---|
| Keep the first comparison's nodes for the second | Not built. At most 24% (computed), for 30 MB |
| A cache of rows that a second traversal fills | Not built. The two traversals drift apart, and unused rows accumulate |
| Rayon's global pool | Wrong. A mirror's jobs in it wait for the state's lock, which the plan holds |
| A list of the next visits, of which 256 are read at once on a pool of eight threads | Built in d6f6f63d, and reverted: see the result below. The steps and their costs were unchanged |

**The slowest confirmations.** No step of the state's thread took over 25 ms in that profile, growing maps included. But the first report after a
release visited all 200,000 unfinished rows under the lock, and the benchmark asks for one every 0.2 s. A channel's uses are now 4,096 shards that
are copied on write, and a report holds the lock only to copy the list of shards.

## The CPU cost of a run

`noop --scale 0.2 --unlimited-links` with `--policy three` was profiled once, at a load of 20 to 90 and 660 runs/s: 2.3 ms a run in five
replicas and 1.4 ms in three schedulers. No function has over 4.2% of either role, and nothing was changed.

| Share of the role's samples | Kernel | Curve arithmetic | Allocator | Tokio | The state's thread | Snapshots |
|---|---|---|---|---|---|---|
| Log | 21% | 13% | 11% | 8% | 22% | 5% |
| Schedulers | 19% | 6% | 9% | 5% | 30%, with the planner | 5% |

The dispatcher's thread has 5%, and encoding and compressing closures 6%. At this rate the fixed cost of a commit probably dominates the log's figure.

**Result with both changes.** One run at scale 1, on 16 of 32 virtual cores while two other benchmarks used the rest, and without a run of the earlier version beside it:

| | Base | Change |
|---|---|---|
| Until the core package is opened | **17.3 s** | **29.6 s** |
| Until the release is applied | 63.6 s | not reached in the run's 142 s |
| Confirmations: p99; maximum | 106 ms; **0.22 s** | |

Planning took 1.7 times as long as in the earlier runs, and writing 1.15 times. So reading ahead showed no gain, and may cost time.

## While a release is pending

A leaf applies a few hundred derivations. The slices validate the difference, open its derivations with dependencies
first, and then close those of superseded releases. A channel's releases are applied in order, and channels take turns.
A restarted node computes a pending difference again.

| While a release is pending | |
|---|---|
| `status` | counts all its packages as `waiting`, and has `is_pending` in JSON. `status PACKAGE` shows the real state of a package that is unchanged or already opened |
| `promote` from or to its channel | waits until it is applied |
| Builds and installs | go on: a client needs only the release and the evidence |
| The dashboard | shows its progress, and the packages of the channel's previous release |

A binding or a failure can change every package above it, as when a core library is rebuilt to the same bytes. Its leaf
updates about 10 ms of those derivations, and `DerivationSlice` leaves the rest. Meanwhile `status` counts blocked
packages as `waiting`.
