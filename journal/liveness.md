# Stalls that cannot happen

**Problem.** Each round found new ways for a rollout to stop. The planner reacted to single messages, and its rules for
preemption had no floor. At f65d1ca it failed 61 of the first 200 seeds of `hearth-bench liveness`.

## State in place of events

Dispatchers sent events such as "running" and "ended", with a snapshot at the start of a session. A run that vanished
between two snapshots counted as completed until it was overdue.

Now a report is a machine's whole state, ordered by its poll's sequence, and each queue is listed every 2 s. The builder
lists a finished run until the log has its record, without a new field in the poll. That removed four orders and
events, and the clearing of queues.

| Option for the queues | Why not |
|---|---|
| A digest in each report | Under load, messages in flight make the digests differ all the time. |
| Send a ticket again after a timeout | It adds load when the link is slow. A listing answers a request in the same stream, so it does not. |
| Adopt the listed runs after a failover | It races with a `Dequeue` in flight. The planner sends its own tickets and removes the others. |

## Preemption

One protected job, a background share in whole slots, a promotion after a quorum's lost work and a timeout of five minutes
became two rules: each preemption doubles a job's interval, and reservations are paid in advance from a minimum share.

| Attempt | What went wrong |
|---|---|
| A freed slot goes to the head of the queue | Another hung run took it. The preempting run now moves to the head. |
| A queued run's wait starts when it is queued | Selection moved it between two blocked operators every 2 s, so it never preempted. The old test passed only on its action ids. |
| Each waiting job of a small release asks for a reservation | A flood of them slowed a rebuild 2.48 times, against a limit of 2.4. They ask only if their channel admits nothing. |
| A reservation's cost follows the job's estimate | A hung run raised the estimate faster than the credit grew, which blocked the flow's other requests for ever. |
| Drop the credit of a flow without a request | Confirming a job's inputs withdrew its request every 30 s, so nothing above 45 s was ever affordable. |
| Five minutes before a run preempts one of its own release | On three operators, a 27 ms build waited that long. A reservation now does it after 30 s. |

Only the random networks found the last three. In the planner's scenarios, a rebuild of 3 s packages on five one-slot
builders finishes 65 in two minutes alone, 45 beside a small release every 2 s, and 43 beside a flood from two channels.

## Channels

Taking the smallest declared needs always would let one channel send another's large builds to small machines. Taking
the largest lets it stop them. So the largest count until they leave too few operators. The cost is that a superseded
action with an impossible need is tried on ordinary machines.

## Actions whose input is gone

No run can give such an action a verdict.

| Attempt | What went wrong |
|---|---|
| Abandon it in the log after any input was unconfirmed for 30 s | An outage of the mirrors ended it for good, and the liveness check took that for a verdict. |
| Abandon it only if its input is refuted, and lost or named by no record (c71f90c) | Still an exception to P4: it did not resume when the input returned. |
| **The log ignores a speculative output that no record names. Any other action waits without a slot** | Chosen. It deletes a status from the log. |

The planner could also schedule an action whose input was already gone. It asked the mirrors only for the direct inputs, while
eviction takes the oldest outputs, which are the indirect ones. And it trusted a confirmation from before the eviction. It now needs
the whole closure, confirmed after the release. It remembers confirmed closures, so each costs one visit.

## Speculation

With the real election in the simulator, one forged speculative output wasted 729 of 2,636 runs. An output whose dependents
would fill a fifth of the fleet now needs twice the votes. Eight seeds then wasted between 0 and 410.

That was not enough. On 100 operators, the cheapest quorum for the core library is often the ten fast colluders and one other, so they
won all four leads. Their output then fed dependents for two builds, until a second round refuted it. Now a rival output stops that.

| Dependents use only idle slots after | Most wasted runs outside idle capacity, 48 seeds | Seeds at the test's limit of 20% | Mean duration, against no speculation |
|---|---|---|---|
| the refutation | 24% | 7 | 0.88 |
| one dissenting vote | 12% | 0 | 0.87 |
| **two that agree** | **12%** | **0** | **0.86** |

Two are needed because a package that mostly reproduces has single dissenters.

## The runs of an action that always differs

It took 30 to 34 runs on 100 or 400 operators, against a limit of 20. The base level went on to 18 runs, so that chance rarely
escalates a package that mostly reproduces. Each proof takes 9 runs on 100 operators and 10 on 400, and the test's subscriber two more.

| Option | Result |
|---|---|
| A cheaper proof | On 400 operators, 8 of the first 9 collude with a chance of 4.3e-8, so only an exact test could use 9 runs. On 1,000 none can. Not built. |
| Let a serial proof alone make an output local | 8 + 10 + 2 runs, but it changes the judge, the log's admission and the client. Not built. |
| Probe the serial level with a few runs | Colluders would be 3 of 4 in 0.4% of the draws. Not built. |
| **Count the 18 runs over both levels** | 20 runs on 100 operators, and 22 on 400. |
| **End the serial level after a quorum without any agreement, once that makes 18** | 20 on 400, and one round fewer. |
| Skip no slow machine once a dispute is likely | With noise, 20 to 23 runs on 23 of 24 seeds. But the simulated p99 of `deep` rose from 200 to 219 s over 12 seeds. Rejected. |

Those counts are with exact durations, on 8 of 8 seeds. With noise, 12 seeds took 21 to 24 runs on 100 operators and 22 to 30 on 400,
and 20 to 23 on both once lateness cost less (measured at 6bbbfb5), because selection buys time with runs there, as it does for any urgent action. Fleets of up to 40 stay within 20 either way.

The cost is in chance. Escalation alone is harmless, so what counts is that both levels fail. For a package whose runs agree 70% of the time:

| Operators | All base runs differ (computed) | The serial level is disputed (150,000 trials) | Local |
|---|---|---|---|
| 20 | 4.8e-6 | 0.16 | 8e-7 |
| 40 | 4.5e-5 | 0.10 | 5e-6 |
| 100 | 4.1e-4 | 0.027 | 1e-5 |
| 400 | 1.4e-4 | 0.010 | 1e-6 |

The main job gains little, because the planner already spared recipes that were known to differ. These are simulated means of
`deep --scale 0.25 --operator-count 400 --unlimited-links` on 12 workloads. The times vary by about 5% between such samples.

| Rules | Simulations | Runs | Demand-weighted p90, s | p99, s | p100, s |
|---|---|---|---|---|---|
| Before | 36 | 143,100 | 123 | 207 | 456 |
| 18 runs over both levels | 12 | 142,700 | 122 | 211 | 436 |
| And the serial level's one quorum | 12 | 142,300 | 121 | 201 | 429 |
| And the rival speculative output | 36 | 142,700 | 122 | 206 | 423 |

## Result

On seeds 1 to 1,000 at 5be081f, 101 fail. In 99, an output of a package is inconclusive or stays unbound. In seed 426, a
serial level waits for operators with permanent host errors. In seed 401, a superseded build of 129 s shares the
reservations with more than ten hung ones. It advanced, but missed the bound. bde3530 then counted each hung action in the
bound. That was a mistake, and is reverted: of 10,000 seeds, 23 failed the original bound, and each showed a fault.

| Fault | Seeds | Fix |
|---|---|---|
| A disputed base level counted on two operators with permanent host errors, which could still have agreed with its leader | 6 | It ends once its quorum needs an operator that has failed three times. |
| A long first build was superseded before any version had finished, so it seemed to hang, and kept that status after its successor had shown the build time | 17, with the next row | A stalled job without a build time adopts the package's history. |
| A background run that was expected to finish waited for a reservation, at a tenth of a slot, behind overdue runs | | It preempts one of them after 30 s. |

The three were measured only together: seeds 1 to 10,002 pass, at a median of 0.017 of the bound and at most 0.79. Letting
suspended jobs use idle slots was rejected, because a superseded hung build would then occupy volunteers for 48 hours.

Seeds beyond 10,000 kept finding faults, about one in 7,000.

| Fault | Seeds | Fix |
|---|---|---|
| Hung runs of a job that waited for a lost input never counted as overdue, and held the slots of its rebuild: a deadlock | 15700, 25006 | A waiting job updates its runs' slots too. |
| After a failover, one hung run set the cost of a job whose other runs had finished | 2095 | An overdue run counts only until one has succeeded. |
| A disputed base level tried each failing operator three times, for a minute each | 15204 | Three failures in all suffice. |
| One overdue run of a job's own release protected those of other releases | 18277 | It is skipped. |
| A run's wait began anew whenever its operator went offline | 29248, 716299 | The job keeps the time, also while it has no other operator. |
| Short reservations waited behind every long one, whose grants moved the virtual time in steps | 7631, 18277 | It advances with the credit, and a kept position counts the new interval. The first fix dropped the position of an unused grant, which starved long builds. |
| A run that started as its ticket was withdrawn kept an hours-old clock, and so got a huge interval | 3858, 17637 | Each ticket starts a new clock. |
| The one operator that could not complete a proof used all 60 repeats, so the action was inconclusive | 43530 | Each has 20. |

Simulated p99 in seconds, of `deep --scale 0.25 --unlimited-links`, from one run each. The second row also has the odds rule
and the corrected simulator, so it does not show this change by itself.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| f65d1ca | 311 | 277 | 249 | 348 | 362 | 309 | 270 | 348 | 309 |
| 5be081f | 287 | 267 | 381 | 404 | 310 | 285 | 227 | 287 | 306 |

## A site outage

A third of 90 one-slot operators leave for 45 s, with the planner. That is 15 s of the fleet, and the test allows 30 s. With
exact durations, 8 of 18 seeds took 31 s. The fleet was busy throughout, and the rest were runs that replaced or skipped the
absent operators. Selection may now count on such an operator for a while, at a price, if the action has slack.

These are simulated, with noise, on 12 or 16 seeds.

| Who may wait | Price in builds | For | Delay in s | Further runs |
|---|---|---|---|---|
| Nobody | | | 18 to 31 | 86 to 135 |
| Actions that had started | 1 | 60 s | 16 to 25 | 44 to 85 |
| Actions that had started | 2 | 60 s | 13 to 25 | 33 to 87 |
| Any | 1 | 60 s | 15 to 23 | 52 to 83 |
| Any | 2 | 30 s | 14 to 26 | 45 to 101 |
| **Any** | **2** | **60 s** | **9 to 21** | **-8 to 54** |
| Any | 2 | 120 s | 10 to 23 | 5 to 64 |
| Any | 3 | 60 s | 12 to 23 | 32 to 73 |

The table is of a prototype that waited for any offline operator after a failover. The first real version waited only for
those that it had never seen or that had left in one tick, and took 11 to 29 s on 100 seeds. With the prototype's rule, 48 seeds
take 8 to 23 s.

The shorter slack of popular actions ([local-work.md](local-work.md)) made that wait count as lateness, and 4 of 50 seeds then took 30 s or more.
It no longer counts, and with the queues' smoothing, 50 seeds take 6 to 24 s.

The price is that some actions finish later. On three seeds, the median rose from 147 to 159 s and the demand-weighted p90
from 178 to 184 s, while p99 fell from 225 to 215 s. An outage of more than 60 s was not measured.

## Too few operators after a restart

A script that killed every builder and restarted it 0.2 s later failed now and then under load. The planner was right: the
killed processes still held their directories, so their successors exited. A lock is now waited for, for 5 s.

## Build times of other channels

They were learned by package name, with one scale for all. After another publisher's build of an hour, a channel's stalled runs were
replaced only after four hours. Each trust domain now has its own. Its channels have the same publishers.

## The loss of every mirror and builder

On real processes, with 128 packages in four releases and every mirror's and builder's data deleted, the latest release was back on
all three mirrors after 17 s, without a request. With a budget that had evicted older releases it took 12 s, and 14 s if only the
files of running mirrors were deleted. Each was one run.

## The exact rules of waiting actions

[Scheduler rules](../docs/scheduler-rules.md#lost-outputs) gives the main rules. These are their edge cases in release
0.2.0. While no machine can finish an action, it keeps at most its reservations from other work. `/v1/status` also
counts the waiting actions that no release needs.

### Inputs

An action is scheduled once a mirror has confirmed each blob of its inputs' closures, after the release that needs it.
The mirrors keep or restore those blobs until its verdict, also if they are refuted or superseded. The log takes a
speculative output only if a record names it.

### Resources

After a build exceeds a limit, its operator gets it again only on a machine with more of some resource. That holds for
every operator once those that exceeded a limit with at least that capacity pass the draw rule, unless a run has
succeeded with no more. At the serial level they must also number three quorums, because abandoning it is final.

Channels can declare different `resources` for one action. The largest count while enough operators offer them and none
of those has failed three times, and otherwise only the smallest. The needs of a finished or superseded action, and so
of a local input, are then ignored.

### Lost outputs

If more outputs are missing than the fleet has slots, one operator tries first, until its run ends or is overdue.

An output does not show as `lost` while a mirror claims to store it, or one of its three holders does not answer the
planner or waits in a [handover](../docs/blobs.md#running-a-mirror). Remove a mirror that is gone for good from the
charter.

Before an output shows as `lost`, up to 16 other actions that gave the same bytes are tried in turn, the latest first.
The next is also tried when one has waited for 30 s for an input that nothing rebuilds.

## The simulated faults in detail

This is the state of [`hearth-bench liveness`](../docs/faults.md#liveness-in-virtual-time) in release 0.2.0. Each
operator has 1 to 4 slots, and a seed has up to three scheduler nodes and four channels. Links are cut in one direction,
nodes are also reconfigured, and messages are also reordered.

`--extended-faults` adds these, and gives a seed another sequence of faults.

| Fault | For a while | For ever |
|---|---|---|
| Polls with invented or omitted runs, false results, build times or offers | | a tenth of the operators, or one, if no verdict needs them |
| A machine whose runs hang, are dropped or fail at once | any machine | one machine of any operator that has two. With `--machine-cuts` it may instead reach no log or no mirror |
| Connections to a scheduler, or from it to others, fail while those in the other direction work | any node | all but one node |

The planner, the dispatchers and the election are the real code. The log, the mirrors and the builders are models, and
those builders do not repeat serial builds to confirm them. Hung builds add nothing to the bound. With
`--replica-count 5`, `--lagging-slices` applies releases in small slices that lag by up to 2 s. CI runs each of the
three modes in all three ways.
