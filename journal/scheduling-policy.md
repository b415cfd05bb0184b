# Scheduling policy

This describes the planner up to cda7f3b. [planner.md](planner.md) describes its replacement.

**Problem.** With runs queued first in, first out in draw order, and dependents waiting for acceptance, `deep` took 3.1
times its lower bound under `default` and 3.7 times under `three`. The simulator's trace showed why: fewer than half of
the slots were busy, because every level waited for its slowest drawn operator.

All figures are from `hearth-bench simulate` at scale 1 unless marked. Tuning used workload seeds 1 to 4; the tables use
seeds 11 to 20. They were taken at 4b97866, before orphans were built and before preemption; seeds 11 and 12 under
`default` and seed 11 under `three` were rerun afterwards and moved by at most 3% and 7%.

## Result

| Workload | Seeds | p99 / bound | p100 / bound | Builds per action | Baseline p99 / bound (3 seeds) |
|---|---|---|---|---|---|
| `deep`, `default` | 10 | 1.23 to 1.45, mean 1.32 | 1.32 to 1.80 | 12.4 | 3.00 to 3.34 |
| `deep`, `three` | 10 | 1.15 to 1.57, mean 1.33 | 1.15 to 1.53 | 4.0 | 3.01 to 4.04 |
| `flat`, `default` | 3 | 1.19 to 1.21 | 1.43 to 2.46 | 12.2 | 2.04 to 2.16 |
| `deep` at scale 10, `default` | 1 | 1.27 | 1.42 | 13.7 | |
| `deep` at scale 10, `three` | 1 | 1.32 | 1.45 | 4.1 | |

Over the ten seeds, no forged output was accepted under `default`, and 305 under `three`. The planner, the dispatchers
and the ledger took 46 to 90 µs for each run at scale 1 and 97 to 109 µs at scale 10, on a machine whose load varied
between 30 and 120, so the ratio is between 1.1 and 2.1 and not known better.

`three` misses its target of 1.3 on five seeds of ten. There the path bound (101 s on seed 1) and the work bound (85 s)
are close, and the bound takes only the larger. The fleet is saturated until about 120 s, and the rest is libraries of
100 s and more that need three fast, drawn, surviving machines. p100 is noisy for the same reason: one later run of seed
12 gave 3.4.

## Each change by itself

Mean p99 in seconds over seeds 11 to 13, `default` / `three`. Everything on: 405 / 205. Everything off: 958 / 531.
Repeats differ by about 1% / 8% with everything on, and by 10% or more with most switches off.

| Switch | Only this on | Only this off | Other effects |
|---|---|---|---|
| `skipping` | 714 / 529 | 754 / 296 | costs 1.8 / 0.55 builds per action |
| `speculation` | 1075 / 375 | 500 / 261 | saves 2.3 / 1.0 builds, because nothing else must hurry |
| `spares` (alone: with `skipping`) | 556 / 408 | 487 / 225 | without it p100 is 1111 s instead of 591 s |
| `tail_share` (alone: with `critical_path`) | 987 / 565 | 459 / 277 | |
| `critical_path` | 1045 / 467 | 449 / 208 | without it p100 is 844 s |
| `speed_matching` | 963 / 393 | 420 / 262 | |
| `defer_unreproducible` | 962 / 562 | 423 / 198 | |
| `undrawn_leads` (alone: with `speculation`) | 1014 / 506 | 406 / 195 | no gain at p99; without it p100 is 641 s |
| `locality` | 1004 / 590 | 408 / 208 | 5% fewer bytes fetched; no time at this size factor |
| `fair_sharing` | 1125 / 567 | 405 / 187 | alone, a small job's p99 falls from 126 s to 28 s |

Few changes help alone. Without skipping, one busy operator still holds up each action, whatever the order.

`preemption` (seeds 11 and 12): a small job's time over its own `cpu_ms` falls from 2.1 to 0.8 or 1.0 at p50 and from 8
or 10 to 2.5 or 3.1 at p99, against 0.65 and 1.3 on an idle network. The rebuild's p99 does not move. Planning an unknown
job as very short instead sent it to slow machines and doubled its idle time.

## What failed

- **Longest first.** It packs well, but left every short build for the last 20 s: p50 was 308 s, and the rate of records
  peaked at four times its mean. Alternating with the shortest build gave 206 s at no cost.
- **Choosing the tail by finish time.** Short dependents of one long library used up its budget. Choosing the longest
  leaves, together with the alternation and spare runs for long builds, gave 373 s to 359 s. A later change let those leaves turn urgent near the end, and cost 60 s until it was found.
- **Deadlines alone.** A deadline from a forecast slides when work is late, so an idle network relaxed. Slack now
  shrinks with the queues.
- **Deferred work whenever the longest chain left room.** It took 20% of the fleet under `three`.
- **Two fastest machines as lead runs.** Colluders with fast machines won both, and 37% of all runs were poisoned. The
  draw now picks the second.
- **A fixed price for failures.** A hoarder has no queue, so it stayed cheaper than busy honest operators and got twice
  their runs. The price is now that of the expected replacements.
- **Chasing the leading output.** Colluders agree on every nondeterministic action, which drew the whole dispute budget.
- **Abandoning actions whose speculative input lost.** It broke P4. They are now built on idle capacity.
- **Skipping on `noop`.** On real processes it added 24% to the runs of a path that the nodes' CPU limits. Builds that
  are shorter than their overhead now get no extra runs.

## Tuning

Two rounds of about 330 random parameter sets each (`planner/tuning.rs`). In the second, no parameter correlated with
the result by more than 0.31, and the median under `default` was within 3% of the best set, so the search stopped.

## CPU at ten times the scale

Seed 4242 at commit 60c6d6f, with the scale 1 runs repeated during the first half of the scale 10 run so that they shared
its load: 39 to 57 µs per run at scale 1 (median 49) and 64 µs at scale 10, a ratio of 1.3 to the median. Scale 10 gave
1.27x at p99, 1.38x at p100 and 13.7 builds per action.

## Critical actions under `three`

Traces of the worst seeds showed three things. The core library ran on slow machines, because an idle fleet left it 17%
of the slack of the whole release, and its slow checker kept the fleet idle for 9 to 14 s. A short library's third run
waited up to 80 s behind one small operator's queue. And one lost machine made a library with 142 dependents late.

Mean p99 over the bound on seeds 1, 2, 3, 5 and 8, the five of eight with the shortest paths. Noise is at least 0.03.

| Change | p99 | |
|---|---|---|
| None | 1.50 | 1.40 without seed 5 |
| No idle slack for a package with many dependents | 1.36 | kept, and in every row below |
| Queues of 1.2 runs for each slot instead of 2.5 | 1.31 | kept, as the root of the threshold |
| Half the congestion price | 1.33 | kept in the same way; 0.17 fewer builds |
| Both | 1.31 | |
| Both, and libraries before leaves in the queues | 1.31 and 1.35 | kept for `default`: 372 s to 368 s |
| Both, and a higher lateness price, more spares or earlier due times for libraries | 1.31 to 1.45 | dropped |
| A fixed share of the tail for long leaves | 1.50 to 1.53 | dropped: the tail outgrew 1% |

Seeds 21 to 28 went from 1.23 to 1.40 (mean 1.30, 3.98 builds) to 1.07 to 1.38 (mean 1.22, 3.85 builds). On the five
tuning seeds the final code gave 1.22 to 1.52 (mean 1.41), worse than the table. A change of 0.3% in one constant moves a
single seed by up to 0.3, and three such pairs put the queue order at 1.30 against 1.31 without it, so chance is the likely
cause. The target of 1.3 is met on 8 of these 13 seeds. Where the path
bound and the work bound are close, as on seed 8 (97 s and 92 s), no variant went below 1.39. Builds of a minute or more
still run seven times each, and the fleet is saturated until 120 s.

## Small jobs

The slowest small jobs had one machine of speed 0.43 among 27 runs. The planner had counted on a fast machine that was
about to come free, and the dispatcher took the idle slow one. The estimate now follows the dispatcher. Over four new
seeds the time over `cpu_ms` fell from 0.79 to 0.69 at p50. At p99 it went from 2.4 to 6.0 to 2.2 to 4.3, which is within
the noise of the second slowest of 130 jobs.

## Disputes by chance

Simulated `deep` under `three`, seed 7005, never finished 12 scored actions. They depend on a package whose builds are unique with a
probability of 0.28. Its nine honest runs gave nine different outputs, and the planner stopped there. From that workload's
probabilities, about one rebuild in a hundred has such a package. `simulate` reports it as a violation; `run` allows it.

| Attempt, for actions with dependents | Result |
|---|---|
| 15 votes, or 12, instead of 9 | a hopeless action took over 20 runs, the limit of a simulation test |
| 18 minus the threshold, so 15 under `three` (372d060) | seed 7005 finished, but p99 over ten seeds went from 1.14 to 1.49 (mean 1.27) to 1.03 to 1.94 (mean 1.36). One real run gave 1.45 |

The second was reverted. We did not trace its two slow seeds. A review also found that it had no effect once the action was
deferred, because a deferred package has no impact. The manual states the limit.

## The exact rules

[Scheduler rules](../docs/scheduler-rules.md) gives the main rules. These are their edge cases in release 0.2.0.

### Flows and due times

- An action that several channels need waits in each of their flows.
- Admission compares the runs of a channel's two flows together.
- A chain includes the local builds and the [rounds of disputes](spare-runs.md) that its packages' histories predict.
- All actions of a release of at most 32 packages are due with its longest chain.
- If a thousandth of a release's demand waits for an action, its slack is halved.

### Choosing operators and machines

A run's time includes the local inputs that its operator lacks. If a run that is queued beside an idle slot moves to
another operator, each 10 s by which its start was late counts as a failure for that action.

The dispatcher gives each run to the slowest machine that meets that time, which keeps fast machines free, and prefers
one that has the largest inputs. A run waits for a busy machine that has its local inputs if that is cheaper than
building them again. An operator has at most as many such runs as machines, and a small release's runs never wait.

After a host error, a dropped run or a timeout, a run goes to the operator's idle machine on which it has failed least.
It waits for a busy machine with fewer errors for 5 s, 40 s and then 320 s, and 8 times as long after a timeout.
Meanwhile it preempts as if the failed machines did not exist. A timeout counts as more errors than any other machine
has. A machine that has had a success since its error yields only to one without errors. Other runs prefer the
operator's other idle machines for a minute after an error and an hour after a timeout, or until the machine has a
success. If an operator's machines poll different nodes, each run is queued at the least loaded node that has a capable
machine.

Build times and machine speeds come from the runs that vouched for the accepted outputs. They exclude fetches, local
builds and uploads, and a builder cannot claim more time than its lease lasted. Each trust domain has its own build
times, so other publishers' recipes set none of a channel's timeouts.

### Speculation in detail

Dependents start once about a fifth of a quorum agrees on an action's outputs, and three mirrors have synced them. That
many of its runs are *leads*, which go ahead of the queues. The draw picks them from the faster half of the quorum, and
any other run counts a quarter. Twice as many votes are needed if the dependents would fill a fifth of the fleet. Once
two votes agree on other outputs, everything that is built on the speculative ones gets no new draw, and only idle
slots, until the binding.

A vote counts only if its operator has had 50 confirmed votes since each contradicted one.

### Memory and traffic

A node keeps the log's state on disk and resumes from its last entry. Its memory holds the machines, one build time for
each package name of each trust domain, and the work that has no verdict.

A scheduler sends a builder each node of a closure once, about 250 bytes, and after that a 4-byte index, both before
compression. It starts again every 15 minutes, and after a failed poll.
