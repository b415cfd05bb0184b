# Figures of format version 1

These were measured up to commit 8aa4b1e, with the benchmark that [the reference benchmark](reference-benchmark.md) replaced. They are
not comparable with later ones. Figures that missed their target are **bold**.

## Time to installable

A change invalidates 40,000 of 60,000 packages, on 2,500 builders of 400 operators, of which 40 collude. The time
factor is 0.05 and the size factor 0.01. Disputes block 23% of the invalidated actions, and `default` installs 83% of
the packages. Ratios are to the lower bound.

```sh
hearth-bench generate deep --seed N --output-directory workload
hearth-bench run workload --policy default      # or: simulate
```

| Real processes | Machines | p99 | p100 | Builds per action | Simulated p99 |
|---|---|---|---|---|---|
| `deep`, `default` | shared, load 20 to 90 | 347 s, 1.16x | 1.36x | 12.4 | 352 s |
| the same; the planner and then the log leader are killed at peak | shared, load 50 to 160 | 358 s, 1.20x | 1.38x | 12.5 | |
| the same without faults, one scheduler instead of three | shared, load 25 to 290 | 366 s, 1.22x | 1.66x | 13.0 | |
| `deep`, `three` | shared, load 10 to 85 | 138 s, **1.35x** (target 1.3) | 1.22x | 4.0 | 135 s |
| `flat`, `default` | shared, load 35 to 150 | 378 s, 1.18x | 1.59x | 12.2 | 391 s |
| `deep`, `default`, three sites 80 ms apart, one process per builder | 18 | 416 s, 1.39x | 1.64x | 12.6 | |
| the same; the leader's site is cut off for 45 s, then the planner loses power | 18 | 464 s, 1.55x | 1.69x | 13.0 | |
| the same sites at time factor 0.005, where round trips dominate | 18 | 73 s, 2.45x | 2.47x | 12.2 | |

No run had a violation. Measured within its run, killing the planner cost 1.0 s of the fleet's time, and killing the log
leader paused acceptances for 1.4 s. The cut-off site caught up within 6 s. p100 is noisy: the two kills on another seed, with a
slightly earlier scheduler, gave **2.69x** (target 2).

| Simulated | Seeds | p99 ratio | p100 ratio | Builds per action |
|---|---|---|---|---|
| `deep`, `default` | 10 | 1.18 to 1.33 | 1.39 to 1.67 | 12.4 |
| `deep`, `three` | 10 | 1.14 to **1.49**; six meet 1.3 | 1.08 to 1.59; **one never finished** | 3.9 |
| `deep` at scale 10, `default`, an earlier scheduler | 2 | 1.27 | 1.38 to 1.42 | 13.7 |

Under `three`, long libraries need three fast drawn machines, which is the limit. In the unfinished run, a nondeterministic
package stayed disputed by chance and blocked 12 scored actions. Over those ten seeds, colluders got no
forged output accepted under `default`, and 303 under `three`.

### Against the first version

The tag `baseline` schedules first in, first out. Its runs alternated with the current code's.

| Workload | Machine | `baseline` | Current |
|---|---|---|---|
| `deep`, `default`: p99 | shared | 754, 745 s | 347, 358, 366 s (the first three rows above) |
| The same: p100 | shared | 1,348, 1,171 s | 499, 506, 608 s |
| The same: builds per action | shared | 11.0 to 11.1 | 12.4 to 13.0 |
| The same at time factor 0.0125: p99 | idle | two runs stalled in setup, and one timed out | 90, 95, 97 s |
| The same: p100 | idle | | 164, 170, **208 s** (2.28x; target 2) |
| `noop`, `three`: 120,000 runs (target 10 s) | idle | 15.1, 18.8, 38.0 s | 9.37, 9.97, 9.98 s |
| Cold install, with its flush | idle | 4.20, 4.05, 4.36 s | 1.67, 1.86, 1.96 s |
| The same on a second machine, two runs | idle | 1.93, 2.19 s | 1.61, 1.46 s |

### Other figures

| Figure | Result | Machines |
|---|---|---|
| One dependency level with zero build time (`chain`) | 14 ms under `three`, 16 ms under `default` (target 25) | idle |
| A small job during the `deep` rebuild, at p99 | starts in 0.3 s; accepted in **8.9x** its idle time (target 3), and 1.3x at p50 | shared |
| The same across three sites; with their faults | starts in 0.8 s; **6.7 s** (target 2) | 18 |
| A planner that is cut off instead of killed | adds **6.5 s** at p99 (target 5), the mean of four seeds | simulated |
| Peak memory during `deep` | scheduler 370 MB, replica 480 MB, mirror 2.0 GB (7 GB once, short of CPU) | shared |
| Installs during `deep`, twelve at a time on one disk, whose flushes are the limit | p50 1.3 s, p99 5.7 s | shared |
| `noop` with 1, 2 and 4 one-core schedulers | 6,500, 9,300 and 8,800 runs/s, under 400 MB each | separate |
| Scheduler CPU per simulated run at scale 1; at scale 10 | 39 to 57 µs; 64 µs | shared |
| An idle builder after a build | 16.5 to 18.5 MB resident, of which 3 MB is private | shared |

## Log

`hearth-bench log`, with five replicas on one disk of the idle machine, three runs.

| Figure | Result |
|---|---|
| Acknowledged records/s, 16 per request | 73,200 to 79,900 |
| The same, one per request | **47,200** over 1,024 connections (one run; target 50,000); 20,600 to 22,600 over 256 |
| Acknowledgement p99 at 25,000/s | 33, 42 and **59 ms** (target 50); 20 to 22 ms on tmpfs |
| Visibility p99 at 25,000/s | 69 to 78 ms |
| With 80 ms between replicas: a commit; `Schedule` to `Seed` (p50) | 89 ms and 257 ms, against floors of 80 and 240 |
| `hearth audit --log` on 8 cores | 113,000 to 122,000 records/s |
| One replica with 100 million records (shared, on tmpfs, so no read is cold; with a 512 MiB index cache, which is now 16 MiB) | lookup p99 2.2 ms, 1.2 GB of heap, ready 4.9 s after a restart |

The batched rate is about half of what the CPU allows, and the acknowledgement's tail is the disk's. Five separate 4-core machines sustained
25,400 records/s.

## Capacity plan

The design ceiling is 25,000 builders, a 400,000-action rebuild and a billion records.

| Resource | Need at the ceiling | Basis |
|---|---|---|
| Scheduler connections | three nodes, each with a descriptor limit above twice the number of builders | *Measured:* three nodes held 25,000 builders in under 330 MB each. Descriptors were the first limit |
| Scheduling quality | unchanged | *Simulated* at scale 10 |
| Log rate | about 10,000 records/s at time factor 0.05, and 500/s at real build times | *Computed* from the simulated runs; five separate replicas were *measured* at 25,400/s |
| Log disk | 500 GB on each replica | *Computed* from a measured 500 bytes per record |
| Replica start | 170 GB to read, so minutes | *Computed:* a start checks the whole Raft log |
| Scheduler and dashboard memory | about 40 GB each, and a replay of the whole log at each start | *Computed* from 20 bytes per record and 250 per action. They keep no snapshot, so this is the first limit of a long-lived log |
| 200,000 full-size installs an hour | 280 Gbit/s: 28 mirrors at 10 Gbit/s, or three when peers and caches serve 90% | *Computed*; the rate and the peers' share were *measured* at size factor 0.01 |
