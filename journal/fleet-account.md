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

## Local builds in the forecast

A dump of every run of seed 701 showed that 98% of the actions were installable at 456 s, and 99% only at 496 s. Of the last 600, 259 were short builds on local
inputs or waited for one, and 175 waited for one build of 579 s. Each link of such a chain took 15 to 90 s, and the forecast gave it one. So these chains were admitted last.
The forecast now counts the longest chain of inputs that were local last time.

These runs replaced each fetch with a delay of 100 ms. Each cell is one run: p99, p100 and demand p90.

| | Seed 701 | 702 | 703 | |
|---|---|---|---|---|
| Before | 495, 1,349, 254 | 478, 1,673, 200 | 468, 731, 266 | |
| With that forecast, and [ranks](preemption-ranks.md) | 474, 1,658, 267 | 463, 1,738, 195 | 460, 859, 234 | kept: 3% at p99, all of it idle time. Each p100 is later, within the spread of the rows below |
| And twice the time for disputes, a queue's wait for each link, and urgency at 1.8 | 491, 1,125, 245 | | 493, 763, 231 | dropped |
| And twice the local work, and a discount for copies | | 454, 2,358, 199 | | 0.1 more runs; needs more seeds |
| And twice the local work, and a fifth of the demand that halves slack | 473, 946, 233 | | | 0.13 more runs; the best lead for demand |
| And that share, queues of at most 12 s, and popular runs first in them | | | 472, 998, 221 | 9 s more of compensating votes |
| And 2.5 times the lateness cost, and popular runs first | | | 467, 990, 250 | dropped |
| And lower costs of lateness and failures, and a steeper congestion cost | 507, 836, 298 | | | dropped |
| Before, with a window of 1.2 quorums | 496, 1,405, 294 | | | dropped: it saves 12% of the simulator's time |

With fetches, at scale 0.15 on the unused seed 721 and in one run each, six variants took these multiples of the p99 of c4c34014: `largest-forge` 0.97, `largest-abstain` 0.96,
`late-colluders` 0.99, `bootstrap` 1.00, `dominant` 1.01 and `overlapping` 1.02. The last two took 1.12 and 1.15 times its p100. No unused seed confirms the gain at scale 1.

The fleet is now saturated until about 450 s, so no order gains more than 3% unless it leaves the longest builds until after the p99.
Builds of under a second, for which little is skipped, take 10.8 runs. If all did, disputes, small releases and the metric's divisor would still make that about 11.6, against the target of 11.5.

For 90% of seed 701's demand, the present order needs 38% of the work, and the best that 32 rounds of balancing demand over dependencies found needs 33%.
That is about 150 s of the saturated fleet, so most of the remaining loss is in the queues and not in the order.

## The simulator's time

With a saved setup and no fetches, `deep` takes about 200 CPU-seconds on a loaded machine, and with both 527 s. No function has over 13% of any profile, also in the setup of `large`:
the largest are the estimate of a run's time and the lookups in the machines' caches. No single change reaches 20 minutes for `large`, and none was made.

## What remains

[spare-runs.md](spare-runs.md) continues with the last actions.

- That probability of 1e-3 beside colluders is [fixed in part](bugs/scheduler/probes_keep_package_local.md).
- Builds of over 64 s take 15 runs instead of 11, mostly because their machines go offline. The planner does not learn which do.
- A run's own output could serve as its machine's local copy.
- An operator with one slot cannot overlap the levels, because both use the same order.
