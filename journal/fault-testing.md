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

The last row has 6,743 faults and 2.4 million operations. Catch-up after healing took 0.4 to 0.5 s
at the median and 2.6 s at most. No seed ever broke P1, P2, P3 or P5. The third row shows that 240
passing seeds do not rule out a fault that hits one seed in a hundred.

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

**Still open.** In seed 1098 no honest run of the hanging package was ever recorded, and every other
first attempt hangs. The scheduler cannot tell that from a long build, so it adds one spare per
doubling and cancels nothing until it runs out of operators. That exceeds the checker's 120 s. The
limit was not raised.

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
