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
4,720 lines and 30 constants, against 5,634 and 113. The aim was a third fewer lines. Levels, local inputs, storage,
resource limits and the reasons in `status` are new, and took up much of the saving.


## Priority

The remaining figures are p99 in seconds on the tuning seeds 1, 2 and 3 of `deep` without links. To save time, runs
fetched only their direct inputs. Differences under 5 s are noise.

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

## Speculation

Using the two fastest operators as leads repeated an old mistake: colluders won both, and 36% of all runs had a forged
input. The draw now picks the leads from the faster half of the quorum.

## Disputes

Escalating at the first proof of a dispute is simplest. But a package whose runs agree 70% of the time is then often
built serially, or becomes local, which costs every user a build. So the base level continues until its leading output
is 3.75 standard deviations below half of the votes. An always-differing recipe pays 18 runs for that, once.

## Other bugs that simulation found

- Many urgent actions starved the rebuild of a lost output. Urgency now orders work only within a flow.
- A builder that accepted no work looked idle, and so cheap.

## Not solved

- With exactly three operators, an always-differing action is inconclusive.
- An action that no release needs cannot finish if its speculative input does not reproduce and every mirror lost it.
- The simulator's test of a site outage allows 30 s more. It takes 20 s on its seed, and about 30 s on others.
