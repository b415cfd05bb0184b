# A planner of five mechanisms

**Problem.** The planner of [scheduling-policy.md](scheduling-policy.md) had 113 constants from a random search and ten
switches. One switch, `tail_share`, delayed the slowest 0.7% of a release because the score was p99. The planner also
kept whole releases in memory, and had a separate rule for each kind of extra run. Users could see the consequences:

| Fault | Cause | Now |
|---|---|---|
| A hung recipe took 15 of 16 slots, also after its removal | Hedged runs had their action's priority, and nothing stopped them | Until a run succeeds, they use only idle slots |
| A recipe over every limit was retried forever | A limit counted as a host error | Placement by resources, and the state `unbuildable` |
| 3.6 GB after 450 releases, and a slow restart | An open action kept its release loaded, to find its recipe | A job reads its derivation from the on-disk state |
| The first finisher restarted healthy runs | Leases followed one sample | Runs restart only if no quorum exists without them |
| Actions whose inputs were gone never finished | Scheduling ignored storage | Inputs must be stored or local, and lost outputs are rebuilt |
| A mostly reproducible package stayed disputed | The planner stopped after nine different outputs | A sequential test, then the serial level |

The replacement is `hearth-planner`: fair queueing, priority, selection, hedging and speculation. Without tests it has
4,762 lines and 31 constants, against 5,634 and 113. The aim was a third fewer lines. Levels, local inputs, storage,
resource limits and the reasons in `status` are new, and took up much of the saving.


## Result

```sh
hearth-bench generate deep --seed N --unlimited-links --output-directory workload
hearth-bench simulate workload    # at cda7f3b, with --set tail_share=0
```

Each cell has the simulated seconds of cda7f3b, then of b9f5917, from one run each. These seeds were not used for tuning.
The new planner also builds the serial level and the dependents of local outputs, which the old one left blocked.

| Seed | p99 | p100 | Demand p90 |
|---|---|---|---|
| 11 | 404, 409 | 788, 775 | 364, 271 |
| 12 | 440, 445 | 1,083, 1,577 | 412, 283 |
| 13 | 542, 703 | 630, 714 | 431, 346 |
| 21 | 388, 385 | 749, 741 | 355, 260 |
| 22 | 523, 477 | 603, 1,041 | 397, 279 |
| 23 | 451, 436 | 845, 1,323 | 417, 293 |
| 24 | 509, 442 | 584, 600 | 409, 303 |
| Mean | 465, 471 | 755, 967 | 398, 291 |

So p99 is equal within the noise, demand is served 27% sooner, and p100 is 28% worse. Seeds 13 and 22 are noisy: a
prototype of the simulator, with the same constants, gave 593 and 697 s for them and a mean of 489 s. It also gave these:

| Workload | Seeds | Old p99 | New p99 |
|---|---|---|---|
| `deep` with links | 11, 12, 13 | 1,980, 1,693, 1,932 | 1,682, 1,444, 1,584 |
| `deep` under `three` | 1, 2, 21, 22 | 233, 214, 183, 359 | 201, 200, 189, 456 (273 at b9f5917) |
| `flat` | 21 | 451 | 453 |

## Each mechanism by itself

The remaining figures are in seconds, on the tuning seeds 1, 2 and 3 of `deep` without links. To save time, runs fetched
only their direct inputs. Differences under 5 s are noise.

| Without | p99 | Builds for each action | A small job's time over its `cpu_ms`, p99 |
|---|---|---|---|
| Nothing | 413, 419, 430 | 12.7 | 1.9 to 2.2 |
| Speculation | 476, 471, 503 | 13.2 | 2.5 to 4.1 |
| The congestion cost | 626, 573, 660 | 11.0 | 2.1 to 2.3 |
| The lateness cost | 409, 415, 434 | 12.6 | 3.0 to 5.1 |

## Priority

| Share of work admitted by critical path, the rest by demand | p99 | Demand p90 |
|---|---|---|
| 0.05 | 444, 433, 482 | |
| 0.3 | 431, 433, 448 | about 235 |
| 0.55 | 415, 424, 447 | about 275 |
| 0.9 | 408, 416 | about 325 |

This is a real trade-off, and 0.65 was chosen as the lowest share that came near the reference's p99. Starting packages
without a known duration early took seed 1 from 412 s to 428 s. Longer queues gained nothing. Neither did a rule that
kept back part of each action's slack, which was deleted.

## Selection

A linear program over the draws gives the fleet's best throughput: 320 to 332 seconds of work each second. The planner
reaches about 308. So the rebuild is limited by how well selection balances the operators, and hardly by their order.

| Change | p99 | |
|---|---|---|
| Cost by a queue's current length | 421, 424, 451 | |
| A congestion cost of 16 builds | no gain, and one more build for each action | dropped |
| Cost mostly by the queue's recent mean | 410, 415, 434 | kept |

A small operator's queue is often empty by chance. Skipping others in its favor added builds and no capacity.

Format 2 halves the risk of each draw, because an action has two levels. That costs one step of the threshold: with the
old risk, the same planner took 413, 418 and 436 s instead of 431, 433 and 448 s, and the linear program gives 354 on
seed 1. The reference commit does not pay this.

## Hedging

A hung build looks like a long one, so no timeout is right. The rule instead bounds what either can take from others.

| Attempt | What went wrong |
|---|---|
| Demote an action as soon as it is overdue | Its queued first runs were demoted too, and a long build lost its quorum. |
| Protect one run of each such action from preemption, so that a long build finishes | Several hung recipes filled a small fleet. The fleet now has one protected run. |

Adding an action's observed rate of dissent to its margin of extra runs, on the seeds of the first table, gave means of
485 s at p99 and 783 s at p100. One run each cannot separate that from noise, so it was not kept. It is the first thing
to try for p100.

## Speculation

Using the two fastest operators as leads repeated an old mistake: colluders won both, and 36% of all runs had a forged
input. The draw now picks the leads from the faster half of the quorum.

## Disputes

Escalating at the first proof of a dispute is simplest. But a package whose runs agree 70% of the time is then often
built serially, or becomes local, which costs every user a build. So the base level continues until its leading output
is 3.75 standard deviations below half of the votes. An always-differing recipe paid 18 runs for that at the base level alone;
[liveness.md](liveness.md#the-runs-of-an-action-that-always-differs) has the rule that counts both.

## Other bugs that simulation found

- Many small, urgent releases starved a large one. A flow now goes ahead of the queues only up to its share.
- A builder that accepted no work looked idle, and so cheap.

## Long flushes

The simulator charges no time for planning. On real processes, the binding of one library made thousands of actions ready,
and one flush took over 5 s, so that builders timed out. Creating tasks took 60% of it. A flush now ends after 500 jobs
or 50,000 closure nodes, and the node answers polls before the next.

## What followed

[liveness.md](liveness.md) replaces the special cases of hedging above, and resolves what this design left unsolved.
