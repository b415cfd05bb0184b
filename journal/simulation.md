# The real nodes in deterministic simulation

**Problem.** Most bugs of the log, the scheduler and the mirrors needed a cut in one direction, a restart or an operator's procedure at one moment.
`hearth-bench faults` repeats a seed's faults but not their timing, and the liveness simulator has models for the log, the mirrors and the builders.

## Where to put the seam

| Option | Result |
|---|---|
| tokio's paused clock, direct calls of the routers, and inline blocking work | A 103-line prototype for consensus repeated 35 of 36 traces. The whole product has 257 clock reads, 133 blocking calls and 21 thread starts to convert. The log's state thread, the scheduler's worker and the mirror's eviction block on futures, so they cannot run inline. Not built further |
| madsim or turmoil | They need the same conversions, and replacements for reqwest and the listener. Not built |
| Real loopback sockets under a virtual clock | The kernel decides when bytes arrive. Not built |
| A preloaded library in one process for each node, as in Shadow | A kill would be exact, but every switch is a real one, and the state is in shared memory. Not built |
| **Define libc's functions in the simulation's binary** | One edit to the product: `Report` read its CPU clock through rustix, which calls the vDSO. hyper, the connection pools and every timeout run as they are. The first build repeated its seeds |

The production binary links none of this.

## Threads

Real threads that pass a token would need two system calls for each switch, and a wait for a core on a busy machine.
Ordinary coroutines share thread-local storage, which tokio and the standard library keep across blocking calls. So a switch also loads the FS register.
Only glibc can lay out that storage: each simulated thread takes it from a real thread that exits at once.

## What failed

| Attempt | What went wrong |
|---|---|
| Using that storage before its real thread had run | glibc sets the tables of `isspace` when a thread starts. One run crashed on the null pointer, under load. Each simulated thread now calls `uselocale` first |
| Running CI's seeds in the debug build | 74 CPU-seconds for 19 virtual seconds, against about 0.3 for each in release. CI runs a script with the release build |
| Calling `hearth_log::run` and its kin from the simulation | Their futures were compiled a second time, and the nodes had another runtime than in production. They now start through `hearth::run` |

## Other sources of nondeterminism

| Source | Treatment |
|---|---|
| `HashMap`, `rand`, keys, `select!` | They draw from `getrandom` |
| foldhash | Its seeds are addresses, so the program executes itself again without address randomization, and keeps the heap away from the stacks |
| File times | `statx` reports the virtual time at which a real one was first read |
| The number of CPUs | Always 1, because a cgroup's quota could lower any other |

## What one process costs

A killed node never unwinds, so it must hold nothing that the others share: rayon's pool, and the two static semaphores of `hearth-transfer`.
A kill or a pause therefore waits until every thread is blocked, and only the replicas' syncs block. Its memory is never freed.

## Reverted fixes

All reverts were compiled into one binary, each behind a condition on the environment. A revert counts as found if a seed fails with it and passes
without it, under `--scenario-count 1`. The seeds were chosen by their faults, and change with the scenarios. `tests/planted_bugs` has the same edits as patches,
which have not been built one by one.

| Bug | Scenario | Seed |
|---|---|---|
| log/unreachable_leader | `tolerated-fault` | 107 |
| log/lost_responses_keep_leader | `tolerated-fault` | 173 |
| log/opposite_one_way_cuts_stop_log | `tolerated-fault` | 20 |
| log/replaced_leader_stops_checkpoints | `replace-replicas` | 25 |
| log/deleted_blob_directory_blocks_recovery | `deleted-blobs` | 2 |
| scheduler/unreachable_planner | `tolerated-fault` | 183 |
| scheduler/isolated_scheduler_keeps_builders | `tolerated-fault` | 41 |
| mirror/health_ok_while_lagging | `tolerated-fault` | 65 |
| mirror/replaced_mirrors_hand_over_nothing | `replace-mirrors` | 27 |
| mirror/builders_ignore_moved_mirrors | `replace-mirrors` | 13 |

Each failed a check of its scenario, such as progress while the fault lasts. Five were missed at first. One revert was wrong.
A process that lost its responses also accepted no connection. Random cuts of single links rarely gave two opposite ones, or cut a scheduler from every node
and from no builder. A builder that has just started refreshes its charter anyway.

These were not found in one to five seeds each, for causes that were not determined: log/partial_partition_refuses_sources, log/partial_partition_fails_status,
log/missed_replacement_blocks_election, scheduler/unreachable_follower_stalls_schedulers, mirror/health_ok_before_handover and mirror/rolling_mirror_removal_loses_blobs.

## The one violation without a revert

An undialable leader kept its role for 90 s. Two connections had been opened just before their listener bound its port, so the simulated network
attributed them to the port's previous owner, and the cut missed them. A connection now belongs to the process that accepts it.

## The cost of a seed

A seed simulates about 43 s and takes 4 to 27 CPU-seconds, 12 on average (53 seeds, on a busy 32-core virtual machine).
At that rate, 1,000 seeds need about 6.2 minutes of 32 cores.
