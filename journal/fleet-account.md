# Where the fleet's time goes

**Problem.** The aim was 0.67 times the time to installable of c4c34014. It is missed. Every figure here is simulated, in seconds, with
home links and `--input-cache-gib 60`.

## The account

`deep`, seed 601, with the risk of a unanimous seed and before the changes below. The unit is one second of the whole fleet.

| Needed votes | Compensating | Surplus, dissenting, other | Disputes: base; serial | Unfinished | Fetch | Local inputs | Offline | Idle | p99 |
|---|---|---|---|---|---|---|---|---|---|
| 247 | 40 | 8 | 14; 14 | 8 | 9 | 49 | 36 | 88 | 515 |

The fifths of the capacity, from the smallest operators to the largest, were 5, 4, 6, 12 and 61% idle.

## Why a third is out of the planner's reach

A vote of weight w multiplies the odds by about W / (f w), so the largest operators' spare slots prove almost nothing. Sampling 8,000
draws for each cap on that fleet gave the actions of one second that it can accept each second, if nobody is skipped:

| Cap, as a share of the weight | 1 / 3f | 1 / 2f (in use) | 1 / 1.6f | 1 / 1.3f | 1 / f |
|---|---|---|---|---|---|
| Votes | 9.4 | 9.8 | 10.0 | 10.1 | 10.4 |
| Throughput | 476 | 500 | 505 | 508 | 508 |

So no cap gains over 1.6%. That seed's 40,000 builds have about 160,000 s of work, which takes 315 s without a dispute, a local input, a
forger, a fetch or a lost run. The local inputs and the base proofs add about 65 s. That is 380 s, against a target of about 350. It is an
estimate and no proof: it assumes weights in proportion to capped capacity, and that no work is left until after the p99.

## Each change by itself

Means of seeds 611 to 613 at scale 1, with unanimous seeds and one run each. An uncommitted build had each change behind a variable.
Similar planners differ by about 5 s at p99, and by 150 s at p100.

| `deep`; each row adds to the one above | p99 | p100 | Demand p90 | Runs | Work, 1,000 s | |
|---|---|---|---|---|---|---|
| Before | 491 | 1,145 | 237 | 12.63 | 2,378 | |
| Four serial runs for a package that was local | 491 | 968 | 240 | 12.26 | 2,322 | kept |
| Overlapping levels | 486 | 957 | 238 | 12.23 | 2,319 | kept |
| Local inputs and disputes in the forecast | 484 | 945 | 240 | 12.23 | 2,301 | dropped: noise |
| Packages without a history before the other unpopular ones | 490 | 903 | 232 | 12.25 | 2,306 | dropped: noise |
| Congestion cost by the fourth root of the work | 488 | 979 | 233 | 12.32 | 2,309 | dropped: noise |

On `uniform`, the last row took 508 s at p99 and 1,273 s at p100, and 516 and 1,540 s without the overlap. The first row took 516 and 1,313 s.

| Each added to the last row | p99 | p100 | Demand p90 | Runs | |
|---|---|---|---|---|---|
| A discount for operators that have the local inputs | 480 | 864 | 231 | 12.59 | the best lead; it failed on `uniform` before ([local-work.md](local-work.md)) |
| Failure rates count a third | 483 | 1,119 | 230 | 12.28 | not tried with faulty operators |
| A quarter of the lateness cost for large releases | 486 | 944 | 230 | 12.26 | |
| Long builds start earlier | 490 | 879 | 236 | 12.34 | |
| Popular packages are due when the popular work ends | 497 | 898 | 237 | 12.46 | |
| The same, with demand balanced over dependencies | 493 | 868 | 232 | 12.49 | |
| Shortest weighted work first, with a later due time | 506 | 968 | 243 | 12.23 | long builds then finish last, and over 1% wait for them |
| A squared congestion cost; half the cost; shorter queues | 495; 491; 491 | | | | |

With every row of the first table, the six variants of `benchmarks/derive_workload.py` other than `debian`, at scale 0.25 on three seeds,
took 0.92 to 0.97 times the p99 of c4c34014. That includes the gain of unanimous seeds.

## Overlap on evidence was removed

The measured overlap also began after six differing base runs, without a history. In one of 72 simulations with it, a package whose runs agree
71% of the time became local after 8 base and 10 serial runs. With 40 colluders' unassigned votes, one honest dissenter completes a proof by the
count clause at either level, so only the base level's continuation protects such a package. That ends if all of about 8 runs differ, which has a
probability near 1e-3, and the overlap could end it after 6. The trace does not show which did. Only a history starts the overlap now, and that
form was not measured by itself.

## What remains

- That probability of 1e-3 beside colluders is [fixed in part](bugs/scheduler/probes_keep_package_local.md).
- Builds of over 64 s take 15 runs instead of 11, mostly because their machines go offline. The planner does not learn which do.
- A run's own output could serve as its machine's local copy.
- An operator with one slot cannot overlap the levels, because both use the same order.
