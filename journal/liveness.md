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

No run can give such an action a verdict. Refusing a speculative output that no record names would not help, because a
named one can be lost too. The scheduler therefore abandons the action in the log, if no release needs it. It keeps its draw.

The first rule abandoned it after any speculative input was unconfirmed for 30 s, or any input was lost. An outage of the
mirrors then ended the action for good, a restored input did not resume it, and the liveness check took that for a
verdict. Now the input must be refuted, and either lost or named by no record. The check counts an abandoned action as unfinished.

## Speculation

With the real election in the simulator, one forged speculative output wasted 729 of 2,636 runs. An output whose dependents
would fill a fifth of the fleet now needs twice the votes. Eight seeds then wasted between 0 and 410.

## Result

On seeds 1 to 1,000 at 5be081f, 101 fail. In 99, an output of a package is inconclusive or stays unbound. In seed 426, a
serial level waits for operators with permanent host errors. In seed 401, a superseded build of 129 s shares the
reservations with more than ten hung ones. It advances, but missed a bound that ignored them. The bound now counts each
hung action like the longest real one.

Simulated p99 in seconds, of `deep --scale 0.25 --unlimited-links`, from one run each. The second row also has the odds rule
and the corrected simulator, so it does not show this change by itself.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| f65d1ca | 311 | 277 | 249 | 348 | 362 | 309 | 270 | 348 | 309 |
| 5be081f | 287 | 267 | 381 | 404 | 310 | 285 | 227 | 287 | 306 |

## Not solved

- The test of a site outage allows 30 s more. Its builds take 10 s each, and 18 seeds gave 21 to 31 s, with 8 above the
  limit. The fleet is busy throughout: 17 s are its lost capacity, and 13 s are about 120 runs that replace or skip the
  absent operators. Deferring the actions that drew them would save at most half of those, and was not tried.
- An always-differing action takes 29 or 30 runs on 100 or 400 operators, over both levels. On 400, its two dispute proofs
  alone need 22. The test's limit of 20 counts the whole action up to 8 operators, and each level beyond.
- Build times are learned by package name across channels, so one channel can distort another's timeouts. That only delays.
