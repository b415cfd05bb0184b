# Prefetching, and three leads that gained nothing

**Problem.** [The account](where-time-goes.md) of `deep` had 9.2% of the slot time in local inputs and 6.7% in fetches, and with short builds 20 to 26% in fetches.
Long builds lost runs with their machines.

**Method.** Every figure is simulated, in seconds, with one run for each seed, from a saved setup:

```sh
hearth-bench generate deep --seed 1101 --output-directory full
hearth-bench generate deep --seed 1111 --scale 0.25 --time-factor 0.01 --output-directory quarter
hearth-bench simulate full --replica-count 5 --input-cache-gib 60 --setup-file setup.bin
```

Uncommitted builds had each change behind a variable, and replaced each fetch with a delay. The machine's load was 100 to 380 on 32 cores, so nothing was timed on real processes.

**The prefetch was removed, because it is slower on real processes.** Commits 1d6a3739 and fb789ae1 have its code. It [gained nothing at scale 1](large-rollout.md#deep).
`deep --scale 0.25 --time-factor 0.01 --seed 270110204` then ran alternately on 32 idle cores, at 31489204 and with only the dispatcher's choice of a prefetch disabled. No run had a violation.

| | With | Without |
|---|---|---|
| p99, s | 95.6, 99.9, 94.0 | **93.4, 88.8, 89.5** |
| p100, s | 110, 127, 118 | 109, 109, 113 |
| Slot time in fetches | 25, 26, 24% | 23, 20, 21% |
| The machine's CPU time, s | 1,563, 1,642, 1,516 | 1,577, 1,407, 1,446 |

The simulation below assumed that fetches wait for latency. They grew with the prefetch, which suggests that they wait for the caches, and that its unused downloads add to that.

## What fetches cost

| `quarter`, seeds 1111 and 1112 | p99 | Slot time in fetches |
|---|---|---|
| No delay | 69.8, 60.2 | |
| The simulator's own downloads | 70.3, 62.0 | 2% |
| 100 ms | 74.3, 67.1 | 10% |
| 300 ms | 89.1, 82.0 | 24% |

The last row resembles real processes, which took 86 to 95 s on another seed. So hiding every fetch would give about 0.76 times the p99. A fetch in the simulator is ten times shorter than
a real one there, and the cause of the difference was not found.

## Prefetching

With each lease, the dispatcher may name a queued run for the same machine. The builder downloads that run's inputs once its own build has started.

| Option | |
|---|---|
| Lease one run more than the slots, and fetch without a slot | Not built. It would cover every run, but the run waits behind a build that may overrun or hang. The planner would count it as started, and it would take the slot that a preemption frees |
| Name the head of the queue, and change no placement | Not built. On an operator with n machines, about one in n would be used |
| Name a run that stays queued, and that other machines skip while they have another | Built. The planner and its messages are unchanged, and no slot idles for it |

A response can have no new field that release 0.2.0 would skip. But that release ignores an assignment whose lease it already has, so the named task is a second assignment with the same lease.

Each fetch here took an exponential time with a mean of 300 ms, which a prefetch started early. That assumes that fetches wait for latency: **if the caches or the links are the bottleneck, it gains nothing.**

| `quarter`, seeds 1111 to 1113 | p99 | p100 | Fleet time in fetches | Prefetches; used |
|---|---|---|---|---|
| Without | 89.7, 82.5, 91.0 | 149, 95, 126 | 19 | |
| With | 84.8, 77.7, 85.7 | 143, 90, 100 | 15 | 45,000; 28,600 |
| Also late runs, and behind builds twice as long | 84.0, 77.3, 86.6 | 149, 95, 101 | 15 | 48,000; 31,000 |

So p99 is **0.94 times** as long, and the last row was dropped. At scale 1, where fetches are a third of that share, it was not measured.

**Cost.** Of about 100,000 runs, 16,000 had a prefetch on a machine that did not run them. That is up to 16% more downloads, less the inputs that a later run uses. Each prefetch also sends one more task.

The simulator of that commit had the dispatcher's part, and did not start the download early. So it showed only what the other order costs. At scale 0.15, the variants of `benchmarks/derive_workload.py`
took these multiples of the mean times of 5a778f0b. Single seeds ranged from 0.69 to 1.22 at p99.

| | Seeds from 1121 | p99 | p100 | Demand p90 |
|---|---|---|---|---|
| `bootstrap` | 3 | 1.03 | 0.91 | 1.00 |
| `both-leaders` | 3 | 1.01 | 1.16 | 0.95 |
| `dominant` | 3 | 1.00 | 0.99 | 1.01 |
| `largest-abstain` | 3 | 1.00 | 0.97 | 0.97 |
| `largest-forge` | 3 | 0.88 | 0.93 | 1.02 |
| `late-colluders` | 3 | 1.05 | 0.96 | 1.03 |
| `overlapping` | 3 | 1.00 | 1.02 | 1.02 |
| `returning` | 3 | 1.03 | 1.14 | 0.97 |

## What failed

Each fetch took 100 ms. A cell has p99 and p100.

| | `full` 1101 | `full` 1102 | `quarter` 1111 | `quarter` 1112 |
|---|---|---|---|---|
| Before | 476, 858 | 496, 894 | 74.3, 215 | 67.1, 82 |
| A run's output is its machine's local copy | 480, 969 | | 75.3, 144 | 67.2, 88 |
| Long runs avoid machines that have gone offline | 480, 790 | | 75.6, 147 | 67.1, 79 |
| Long builds that delay 0.5% of the actions go last | 466, 1,067 | | 76.0, 136 | 65.5, 97 |
| The same for 0.7%, and for longer builds | | | 74.6, 136 | 70.8, 87 |
| The same for 0.4%, and for shorter builds | | 525, 932 | | |

**A run's own output** saved 1 of the 45 s of local inputs, as [the earlier count](spare-runs.md#what-stands-in-the-way-of-067-times) said. The simulator kept every honest run's output, which is more than would be sound.
A local package has about 18 runs on 2,500 machines, and each dependent has a new draw of 11 of the 400 operators. So its runs rarely meet those machines, and its quorum waits for the slowest run.

**Machines that go offline.** The dispatcher charged a long run for its expected loss on such a machine, and let it wait for another. On seeds 1113 to 1118 of `quarter`, with five times that charge, the means were 85.5 and 166 s,
against 85.1 and 163 s. With the workload's own list of part-time machines they were 82.1 and 154 s, and one seed gave all of the gain at p99. The setup has no churn, and the longest builds start in the first minute,
when most part-time machines have never left. A fleet with weeks of history might get the second result.

**Long builds last.** On seed 1101, the 200 actions with the most work for each action that they delay have 8% of the work. Admitting them last made p90 5% earlier. But the long chains already use most of the last 1%, and the deferred
builds hold small operators' slots while the last short ones need them. So p99 moved by -2 to +6%.

Nothing was tried for the waits for a draw and for a run, or for compensating votes. [The earlier account](fleet-account.md#why-a-third-is-out-of-the-planners-reach) found most of that idle time at the largest operators.

## What stands in the way

- **435 s at p99.** Seeds 1101 and 1102 take 480 and 493 s, of which fetches are 11 and 10 s, and lost or cancelled runs 10 and 11 s. Removing all of both leaves about 460 and 470 s.
- **630 s at p100.** Seed 1101 has one build of 1,080 s, so its bound is 582 s on the fastest machine. Its deciding run had a speed of 1.66, and ended at 799 s without any wait.
