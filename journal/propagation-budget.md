# The budget of the third stage

**Problem.** `uniform --irreducible --embed-all` had never finished. There 59,648 of 60,000 packages end as `Local`. Each takes about
38 runs, and a task has 403 local inputs at the median and 5,359 at most. After 210 s of its simulated setup the fleet was saturated, with
2,365 actions open; the setup of `deep` has ended by then.

A static model (seed 42, random machines by capacity, no cancelled runs) gave the work in multiples of 11 builds of each invalidated action:

| Workload | Own runs | Local inputs, a copy for each machine | A copy for each operator |
|---|---|---|---|
| `uniform` | 1.07 | 0.21 | 0.06 |
| `--irreducible` | 1.11 | 0.66 | 0.23 |
| `--irreducible --embed-all` | 3.45 | 31.5 | 9.1 |

## Options

Only the last was built.

| Option | Result |
|---|---|
| An operator's machines share local outputs | still 12.6 times the work, and they share no network in the benchmark. `--irreducible` meets its target without it |
| Bind a dependent as `Local` without its own dispute proof | moves reproducible packages to a later stage |
| Give such actions only idle slots | bounds the delay of other releases, and not the work |
| At most N local inputs for each action | `--irreducible` has actions with 261. N = 256 still takes 4.9 times the work in the worst case, and blocks some for ever |
| At most N local actions in a chain | blocks a language's whole ecosystem for ever, although its 1,000 packages are cheap |
| Refuse runs at admission | the action is scheduled by then, so P4 applies to it |
| **Count the actions that become local through a direct local input, and defer `Schedule`** | chosen. The count follows from the bindings, so no builder can inflate it |

`uniform` has 198 such actions and `--irreducible` 735, against a budget of 4,000. Charging every open action in full would throttle them,
since thousands have a local input at once, so an open one counts with twice the observed share. The simulated `--irreducible` had the same
run count and times with the budget as without it.

The first version stalled. A derivation kept its unit while a speculative input was refuted, and that input then waited for the same unit.

## Results

Simulated, seed 42, real links, `--input-cache-gib 60`, one run each:

| Workload | All: p99 | Last verdict | Runs | Work, and its local part | Installable without local builds; with | Local minutes: p50; p99 |
|---|---|---|---|---|---|---|
| `deep` | 506 s | 1,485 s | 495,158 | not measured | 83%; 100% | 0.6; 16 |
| `uniform` | 529 s | 890 s | 497,738 | 2.48e6 s, 17% | 0.7%; 100% | 3.4; 28 |
| `--irreducible` | 745 s | 1,014 s | 507,950 | 3.46e6 s, 40% | 0.6%; 100% | 12; 74 |
| `--irreducible --embed-all` | | 2,789 s | 88,586 | 1.83e6 s, 81% | 0.6%; 13% | 29; 176 |

A later planner, which places runs by their local inputs, gave 2.27e6, 2.29e6, 3.11e6 and 1.54e6 s of work, and 485, 492 and 649 s at p99.
The last row's change spends only half of its budget, because the rest of it needs packages that the setup's budget deferred. Background
jobs were accepted within 4.2 s at p99 there, and within 4.4 s during `deep`.

On real processes, all on one 8-core machine whose CPU was saturated at times, the checker found no violation:

| `generate uniform` | All: p99 | Last verdict | Runs | Propagated |
|---|---|---|---|---|
| `--scale 0.3 --time-factor 0.025 --seed 42` | 386 s | 671 s | 127,927 | 51 |
| `--irreducible --scale 0.15 --seed 42`, before the budget | 888 s | 1,429 s | 47,815 | |
| `--irreducible --scale 0.2 --time-factor 0.025 --seed 43`, the later planner | 216 s | 482 s | 76,414 | 104 |
| `--irreducible --embed-all --scale 0.25 --time-factor 0.01 --seed 42` | | 148 s | 35,318 | 1,000 of 1,000 |
| The same with `--time-factor 0.02`, the later planner | | 158 s | 27,096 | 1,000 of 1,000 |

The second row's tail is one local library of 305 s, which the slowest machines build in 760 s. In the last row a background job took
1.08 times as long as on the idle network at the median, and 13 times at p99. That run cannot tell the planner's part from the saturated CPU's.

## The driver's early end

One real `deep` run ended its `rebuild` phase at 1,274 s, and reported an `all_p100_ms` of 1,871 s. The only other exit of that phase was
the stall timeout: 90 s plus four times the longest open build, without a newly installable package. It left out local inputs, on which a
short action can spend over 500 s, and the rounds of a dispute. The driver then silently brought every machine online and began the installs.
That run's log was not kept, so this follows from the code. Votes now count as progress, local inputs count toward the timeout, and a stall is a violation.

## The exact rules

[Scheduler](../docs/scheduler.md#the-budget-of-local-builds) states the budget. Without one, and if every difference
propagated, a rebuild would take about 35 times the usual work, by a static model. In release 0.2.0, the accounting
depends on whether `min_propagation_budget` is set:

| | Unset | Set |
|---|---|---|
| An open action counts | with twice the share of the finished ones that propagated, and at most as one | as one. While no machine can build its base level it does not count, and it needs the budget again to resume, also after a restart or failover |
| Past the budget, an action | is background work: it uses idle slots and reservations, and any other run preempts it | is not scheduled. It shows as `unbuildable` with the reason, and resumes with the next day's budget, the most demanded first |

Other actions and other releases are not affected. An action that several channels need is scheduled if one of their
releases has budget left. With a configured budget, the actions that no release needs any more, and that have no
admission, share one more `min_propagation_budget` a day. A new planner starts a new day. Toward each budget it counts
the scheduled actions, and those that became local in the previous day. Each node dates them by the log sizes that it
samples in its data directory, and without samples counts them all.
