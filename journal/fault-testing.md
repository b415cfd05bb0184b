# Fault testing: real processes, a recorded history, one checker per promise

A deterministic simulator would replay a seed exactly, but it would replace the sockets, files and
process restarts in which most of the findings below lay. `hearth-bench faults` therefore runs real
nodes, and a seed fixes only the releases and the sequence of faults. Each run is small (15 s of
faults, about one core), so that hundreds run side by side.

## Results

Fifteen seconds per seed, on 8-core virtual machines that each ran 5 to 10 seeds at once.

| Commit | Seeds | Passed | Failures |
|---|---|---|---|
| 2910f00 | 175 | 171 | P4 |
| 8893654 | 240 | 227 | P4 |
| b93f456 | 1 to 240 | 240 | |
| 2785bf7 | 1001 to 1240 | 236 | P4 |
| e7f7851 | 1 to 240, 1001 to 1240 | 479 | P4, seed 1098 |
| a95995a | 1 to 200, 1098, 1181, 1182, 1218 | 204 | |

The row of e7f7851 has 6,743 faults and 2.4 million operations, and catch-up after healing took 2.6 s
at most. The last row is the first with the stricter P4 exemption, which no action needed. It has
2,920 faults and 2.1 million operations, and each seed ran once. Catch-up took 0.2 s at the median
and 2.3 s at most. No seed ever broke P1, P2, P3 or P5. The third row shows that 240 passing seeds do
not rule out a fault that hits one seed in a hundred.

## Findings

| Symptom | Cause | Change |
|---|---|---|
| The last release never installs after all mirrors lose an output | The rebuild of lost outputs was not connected | The scheduler rebuilds them |
| An action of a superseded release stops after a failover | The new planner missed its late `Schedule` entry | Fixed in the planner |
| A replica exits with "in use by another process" after a bit flip | It reopened itself to rebuild its index while openraft's tasks still held the directory | The store is closed explicitly |
| One network in eight does not start | Those machines' ephemeral ports begin at 16384 | Ports stay below the machine's own range |
| The hanging package is unfinished after 120 s | Each spare run waited twice as long as the one before | Three spares per doubling after a credible answer |

The last was first taken for a lost report between scheduler nodes. A trace showed steady but
exponentially slow progress. Replacing runs sooner also cancelled them sooner, and a simulated 600 s
build then took 744 s, so the lease now keeps its former length.

In seed 1098 no honest run of the hanging package was ever recorded, and every other first attempt
hangs. The scheduler cannot tell that from a long build, so it added one spare per doubling, which
exceeded the checker's 120 s. It now adds three while idle machines outnumber queued runs. The
checker's limit and the leases are unchanged.

| Simulation | Before | After |
|---|---|---|
| One job, six of nine operators stall: the worst of 24 seeds | 92 s | 32 s |
| `deep` at scale 0.25, mean of 7 seeds: p99 | 226.6 s | 226.1 s |
| The same: p100, with its range | 555 s (544 to 576) | 558 s (529 to 603) |
| The same: runs | 107,358 | 107,279 |

The first regression test, a cold release of 300 packages, passed without the change too. The one
that fails without it has a single job, very short builds and stalling operators without a history.

Timing differs between runs, so one pass of seed 1098 proves little; the simulation is the evidence.
**The margin was thin.** Work finished 3.5 s after healing at the median, but seed 1182 took
95 s of the 120 s, and the next slowest 41 s. A passing run keeps no history, so the cause was not
confirmed then. It fitted an action that needs a retry by the third hung operator, whose lease is 80 s.
[scheduler-structure.md](scheduler-structure.md#fault-seed-1182) has the cause and the fix.

A planner without a history now lets unassigned votes pace its spare runs. With that and pipelined replication, on one loaded
32-core machine, each seed once:

| Commit | Seeds | Passed | Faults | Slowest catch-up | Slowest completion |
|---|---|---|---|---|---|
| d921d93 | 8001 to 8200 | 200 | 2,810 | 1.9 s | 46 s |
| 372d060 | 8201 to 8300, 306, 1182 | 102 | 1,463 | 2.1 s | 33 s |
| 601a0de | 8301 to 8360, 306, 1182 | 62 | 880 | 1.6 s | 72 s, seed 1182 |

## Planted bugs

Each was detected by its own checker, twice on different commits, at the first seed. The exception
was `stale_pending`, which needed the second seed once.

Two needed a workload written for them. A lease that never expires goes unnoticed while spare runs
finish the action, so one package hangs on almost every operator. A skipped hash check goes
unnoticed under flipped bytes, which the frame checksum catches first, so one source serves
well-formed blobs with other content.

## Separate machines

Five replicas on five one-core machines, 330 s under load, at 2910f00. Power was cut, dropping
unsynced writes, on two replicas twice and on all five three times, once together with the
schedulers and mirrors. Four partitions, one of them one-way, forced elections. For 30 s the round
trip was 80 ms, which caused none. One machine was destroyed and came back with an empty disk. All
28,916 acknowledged records and 477 releases were at their indexes on all five replicas afterwards.

A client that installed in a loop lost power eight times, each time inside `hearth install`, and
`hearth fsck` passed each time. Its closures were small, about half of its installs were refused as
pending, and so not every cut fell in a download.

## The load and the checks in detail

In release 0.2.0, the nine operators of [`hearth-bench faults`](../docs/faults.md#random-faults) run real builders
inside the benchmark. The two colluders have four keys each, and the one that stalls keeps sending heartbeats. The
replicas' faults mostly include the leader. The checkers use the product's decision logic only to list the scheduled
actions. Timing and keys differ between runs, so repeat a seed to reproduce a race.

| Client | What it does |
|---|---|
| Publisher | A release of 15 packages every 0.5 s. One has a new source blob each time, one is nondeterministic, and one hangs on each operator's first attempt. |
| For each replica | Appends forged and dissenting records, follows the leaves, reads checkpoints, and queries verdicts with and without `min_size`. They keep reaching a replica that is cut off from its peers. |
| Two developers | Install from a forged directory and from corrupt, stale and stalling proxies before the mirrors, and reopen their state each time. |
| Fetcher | Fetches outputs, half of the time with no honest source. |

These planted bugs show that each checker can fail:

| Patch | Checker |
|---|---|
| `count_by_key` | P1 |
| `acknowledge_before_replication`, `vote_from_wiped_disk` | P2 |
| `stale_pending` | P3 |
| `lease_never_expires` | P4 |
| `skip_hash_check` | P5 |

A patch with a `Scenario:` line reverts the fix of the bug of the same name in `journal/bugs`, and a seed of that
[simulated scenario](../docs/simulation.md#scenarios) must fail. Each other patch breaks one rule of the formats or of
replacements, and its `Test:` line holds the arguments of `cargo test`.
