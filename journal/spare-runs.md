# Spare runs and the forecast of disputes

**Problem.** `deep` ended at about 2.2 times its p99, and [the last changes](fleet-account.md) had made that end later. Every figure here is
simulated, in seconds, with one run for each seed:

```sh
hearth-bench generate deep --seed N --output-directory workload
hearth-bench simulate workload --replica-count 5 --input-cache-gib 60 --setup-file setup.bin
```

## Why the last actions were last

The runs of the last chains of seeds 801 to 803 showed two causes.

- **A replacement had no spare.** The margin for lost machines followed the age of the action's oldest run, finished ones included. So it was 0 once the
  first round had ended. A build of 546 s lost 8 runs, and its last replacement ran alone from 522 s to 1,055 s.
- **A changed recipe of an unreproducible package was forecast as one build.** It takes about three rounds, and each link of its dependents' chain
  builds it again. One of 192 s waited 78 s for admission, was bound at 557 s, and its dependents ended at 1,021 s.

## What was kept

1. **The forecast keeps a package's agreement across a change of its recipe**, and takes three differing votes as evidence. It affects only priorities:
   the levels still overlap only for an unchanged recipe, because [the other form](fleet-account.md#overlap-on-evidence-was-removed) made a package local wrongly.
2. **Spare runs follow a cost.** The losses of the open runs are taken as Poisson distributed, each by its remaining time. A spare is added while the
   probability of a shortage times the cost of its delay exceeds the cost of a run. That cost is quadratic in the delay, so short builds get none.

Seeds 811 to 813 were not used to choose. Each cell has their mean, and then each seed. No run had a violation.

| | p99 | p100 | Demand p90 | Runs for each action |
|---|---|---|---|---|
| c4c34014, without a saved setup | 546 (555, 561, 521) | 1,037 (1,037, 1,015, 1,058) | 252 (264, 261, 230) | 12.82 |
| 0.2.0 | 491 (505, 499, 469) | 1,101 (994, 1,372, 938) | 231 (227, 248, 218) | 11.51 |
| With the forecast | 490 (504, 498, 468) | 923 (891, 1,067, 811) | 234 (239, 240, 222) | 11.52 |
| And with the spares | 495 (506, 504, 474) | 826 (829, 809, 841) | 229 (250, 214, 224) | 11.51 |

So p100 is 0.75 times that of 0.2.0, for 1% at p99. Against c4c34014 the ratios are 0.91, 0.80 and 0.91, and each misses the target of 0.67. The spares were not measured
without the forecast on these seeds, and `uniform` and `large` not at all.

The variants of `benchmarks/derive_workload.py` other than `debian`, at scale 0.15 on seeds 821 to 823, took these multiples of the means of 0.2.0:

| | p99 | p100 | Demand p90 |
|---|---|---|---|
| `bootstrap` | 1.02 | 0.99 | 1.01 |
| `both-leaders` | 0.84 | 0.90 | 1.00 |
| `dominant` | 1.00 | 1.02 | **1.07** |
| `largest-abstain` | **1.11** | 0.95 | 1.00 |
| `largest-forge` | 1.04 | 0.99 | 1.01 |
| `late-colluders` | 0.93 | 1.05 | 0.98 |
| `overlapping` | 0.99 | 0.99 | 0.93 |
| `returning` | 1.04 | 1.00 | 0.98 |

One seed gave all of that 1.11, with 503 s against 367 s. Six further seeds of `largest-abstain` had two such outliers the other way, and the nine together give 0.98. The 1.07 was not repeated.

`hearth-bench liveness --replica-count 5` had no violation in 20,000 seeds from 32,000,001. With `--extended-faults`, 2 of the same 20,000 miss the bound:
32,019,120 and 32,019,205. In each, the runs in progress of one action are overdue and none is queued. Both fail in the same way with 0.2.0, and the cause is not known.

## What was tried

Means of seeds 801 to 803, with each fetch replaced by a delay of 100 ms and each change behind a variable in an uncommitted build. One seed's p100 varies
by 40% between similar planners, so the table also has the mean of the last ten bindings.

| | p99 | p100 | Last ten | Demand p90 | Runs | |
|---|---|---|---|---|---|---|
| Before | 473 | 932 | 747 | 225 | 11.45 | |
| The forecast, and spares by a linear cost | 486 | 734 | 668 | 228 | 11.51 | 3% later at p99 |
| Three times that cost, and a tenth of the runs assumed late | 497 | 717 | 666 | 230 | 11.70 | dropped |
| Spares by a quadratic cost, a twentieth assumed late, without the forecast | 480 | 716 | 684 | 219 | 11.54 | also had less slack for demand, and longer waits for local copies |
| Such spares with the forecast, and 0.4 times the lateness cost | 476 | 752 | 665 | 222 | 11.50 | small releases got slower |

Assuming late runs gave every small release spares on a stable fleet, and an action that always differs took 24 runs against a limit of 22. Only the measured loss rate counts now.
While a spare cost only one build without a queue, the test of a site's outage took 29.9 s against its limit of 25 s. The likely cause is that the outage's losses bought spares at the end of the rebuild,
on slots that the last actions needed. A spare now costs at least five builds.

On seeds 801 and 802 alone, whose means before were 468 s at p99 and 208 s for the demand, none of these was beyond the noise:

| | p99 | Demand p90 | |
|---|---|---|---|
| A discount for operators that have the local inputs, and a fifth of the demand that halves slack | 471 | 198 | 0.37 more runs, and no less local work |
| Queues ordered partly by due time | 473 | 215 | |
| The forecast, and packages without a history admitted earlier | 475 | 212 | |
| Queues of 1.5 runs for each slot, a tenth of the lateness cost, and that slack | 468 | 202 | one p100 of 1,121 s |

## What stands in the way of 0.67 times

**p99.** The fleet is busy. Until 90% of seed 801 were installable, the four smaller fifths of the capacity were 2, 4, 3 and 7% idle, and the largest 48%. The largest
operators' votes [prove little](fleet-account.md#why-a-third-is-out-of-the-planners-reach), so that idle time cannot be used. The 475 s were:

| Needed votes | Compensating | Disputes | Local inputs | Fetch | Surplus, dissenting, unfinished | Offline | Idle |
|---|---|---|---|---|---|---|---|
| 243 | 44 | 21 | 47 | 9 | 17 | 30 | 65 |

- Local inputs are close to one copy for each operator: a count over the runs gave 44 s for the machines that needed one, and 39 s for the operators. Keeping
  a run's own output as its machine's copy would save 1 s.
- The needed votes, the disputes, 39 s of local inputs and the offline time add up to 333 s, and the largest fifth's idle time to about 42 s more. That is 375 s without a
  single skipped operator, lost run or fetch.

**Demand.** The most popular 90% need at least [a third of the work](fleet-account.md#local-builds-in-the-forecast), which is about 155 s of this fleet, and the chains that set
p100 must run at the same time.

**p100.** The longest chain of builds and local inputs of seeds 801 and 802 takes 770 and 683 s at speed 1, if each link builds its local inputs anew. The median operator's fastest machine
has a speed of about 1.5, and the slowest of a quorum's runs takes about 1.4 times their mean.

## The planner's thread

On 10,000 machines that thread used over 0.9 of a core. In profiles of the real process, the search for a run to preempt took 5 to 17% of it, although no run of a
saturated bulk release has a victim. Scans of all jobs took 7 to 10%. Each pool now counts its machines with a run that can yield, the jobs that lack operators have an
index, and the status is counted less often as the open actions grow. None of these changes a decision. Their gain on real processes was not measured by itself.
