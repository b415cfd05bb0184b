# Local builds, demand and the last actions

**Problem.** After [tail.md](tail.md), `deep` took 490 s at the p99 of all actions, 1,442 s at p100 and 299 s for 90% of the demand.

**Method.** Uncommitted builds had each change behind an environment variable, wrote one line for each run, and skipped downloads.
Every figure is simulated, in seconds, from a saved setup of `deep --unlimited-links`. Between similar planners, one seed's p99 varies
by about 6 s, its demand p90 by 20 s and its p100 by 40%.

## Where the time went

Seed 3, whose p99 was 485 s. The unit is one second of the whole fleet.

| Work | Before | With placement by local copies |
|---|---|---|
| Scored actions | 242 | 240 |
| Other deterministic actions | 59 | 58 |
| Local builds, and waits for them | 75 | 53 |
| Nondeterministic actions: base level; serial | 31; 16 | 31; 17 |
| Cancelled; lost with their machines; small changes | 5; 4; 2 | 6; 4; 1 |
| Total | 434 | 410 |

The ten largest operators have 21% of the capacity and use 54% of that, because their weights are capped. All others are 96 to 99% busy.
So the fleet gives about 0.89, and 410 s of work take 460 s. Only less work can lower the p99, and no order.

The last actions were of three kinds:

- One second of their own after up to 288 s of local builds, on a slow machine.
- Builds of 280 to 630 s that lost up to 13 runs to churn, or that needed four rounds because half of their runs dissent.
- On one seed, 3,000 finished actions waited for one library's last vote, which was due only with the release.

## Each change by itself

Means of seeds 1, 3 and 5. Each row adds one change to the row above, unless it says otherwise.

| | All: p99 | All: p100 | Demand p90 | Local builds | |
|---|---|---|---|---|---|
| Before | 472 | 1,109 | 291 | 115,000 | |
| A run's time includes its local builds | 469 | 1,137 | 269 | 115,000 | kept |
| A run waits for a machine that has the copies | 459 | 986 | 345 | 88,000 | kept |
| Selection knows which operators have copies, and discounts their cost | 451 | 1,004 | 289 | 86,000 | the discount was dropped |
| All by demand unless urgent, with the three changes for long builds below | 479 | 813 | 217 | 89,000 | |
| By demand only down to a quarter of the mean rate, less slack for more demand, and a quarter of the lateness cost | 456 | 801 | 195 | 86,000 | kept |
| *Only* all by demand, on the first row | 498 | 1,111 | 227 | 118,000 | dropped |

Admission purely by demand for each unit of work leaves the longest builds for the end, where small operators' queues cannot be
balanced. A threshold serves the demand as early, and ends with short builds. A threshold of a tenth gave 464 s. Without the rule for slack, seed 5's
demand took 295 to 360 s in seven of eight variants, because one popular long build ran on slow machines. Five times as strong a rule gave 191 s.

The discount gained 8 s in one comparison and 4 s in another, and cost 0.1 builds for each action. On `uniform` it cost 0.5 to 0.9 builds and gained nothing.

### Long builds

Seed 7 went from 749 to 535 s at p99 with these together. Without the first and the forecast below, the p100 of seeds 1, 3 and 5 was 1,196 s instead of 880 s. Each
was then left out on 16 seeds at scale 0.25, which could not tell them apart:

| Without | All: p99 | All: p100 | |
|---|---|---|---|
| Nothing | 348 | 644 | |
| Runs for the expected dissenters of an action without slack | 361 | 634 | kept |
| Fast machines for packages without a history | 355 | 625 | dropped: it ignores cached inputs, which cost 10% more bytes and time behind congested mirrors |
| A loss rate over 10,000 runs instead of 125,000 | 347 | 596 | kept: the longer window still held the setup, which has no churn, when the longest builds started |
| Placement by local copies | 361 | 618 | kept |
| Three rounds in the forecast of a package whose runs disagreed | 337 | 561 | dropped |
| Local builds in the forecast | 345 | 549 | dropped |
| Extra runs for every urgent action | 346 | 623 | dropped |

Without the last three, nine seeds at scale 1 gave 485 and 862 s instead of 490 and 940 s.

## What failed

- **Unbounded waiting for copies.** In `uniform` nearly every task has local inputs. Every queued run waited for the few machines that had them,
  two thirds of the slots were idle, and the dispatchers spent half of the time on those runs. An operator now has at most one waiting run for each machine.
- **Long builds in one phase** filled small operators' slots with runs too old to preempt. With a dominant operator, a small change's p99 went from
  2.3 and 3.6 times its build time to 16.4 and 9.0. Preempting runs of up to 8 mean build times, urgent ones too, gave 3.5 and 4.2, and cost 1% at p99.
  Counting the victim's lost work as a delay gave 8.0 and 4.7, and was dropped.
- **Escalating after three failures of any operators** made a package local that reproduces two times in three: its 60 runs behind congested mirrors
  lost that many to churn. The failures must now also be half as many as the operators.
- A later due time (1.4 times the load), earlier admission of packages without a history, queues of 1.5 or 4 runs for each slot, congestion costs of
  2.5 or 8, twice the pool limit, and a margin by the odds of a loss instead of its probability gained nothing.

## Deleted constants

The share of the critical path went with its mechanism. These were set to 1 or 0 without a loss (454 and 460 s against 456 s): the smoothing of a queue's
length and the discount of a queued run; the margins of a deadline and of expected losses, and the least gain for which a run waits. The first two cost 0.1 builds for each action.
The smoothing came back: a queue's mean alone is outdated when operators return, which lengthened the outage of a site.

## On seeds that were not used to choose

```sh
hearth-bench generate deep --seed N --unlimited-links --output-directory workload
hearth-bench simulate workload --input-cache-gib 60 --setup-file setup.bin
```

Each cell has the reference commit 3140615, then this planner. The first row has the logic of 0b868ef, and the others are of 6bbbfb5, or of
6b26553 for 4,000 operators. Seeds start at 51, with one run each, and no run had a violation.
`benchmarks/derive_workload.py` makes the variants.

| Workload | Seeds | All: p99 | All: p100 | Scored: p99 | Demand p90 | Builds for each action |
|---|---|---|---|---|---|---|
| `deep` | 7 | 722, 477 | 2,001, 1,038 | 443, 458 | 292, 203 | 12.8, 11.4 |
| `largest-forge` | 2 | 758, 583 | 2,705, 1,195 | 462, 577 | 320, 235 | 13.1, 14.3 |
| `largest-abstain` | 2 | 925, 855 | 2,391, 1,877 | 600, 852 | 396, 321 | 13.0, 13.6 |
| 30 operators | 3 | 1,963, 1,875 | 3,212, 2,504 | 1,285, 1,873 | 810, 651 | 4.2, 4.1 |
| 4,000 operators | 1 | 303, 268 | 2,438, 1,750 | 177, 235 | 85, 82 | 16.2, 16.5 |
| With links: `debian`, of Debian 12 | 1 | 654, 454 | 1,061, 682 | 555, 452 | 307, 168 | 12.7, 11.4 |
| With links at scale 0.25: `bootstrap` | 3 | 664, 567 | 1,431, 935 | 494, 547 | 433, 386 | 9.9, 9.4 |
| `dominant`, of `flat` | 3 | 1,058, 939 | 1,341, 1,100 | 799, 938 | 449, 249 | 9.9, 9.0 |
| `overlapping` | 3 | 1,360, 1,114 | 2,064, 1,458 | 928, 1,112 | 743, 634 | 9.8, 9.3 |
| `late-colluders` | 3 | 495, 385 | 1,131, 820 | 313, 373 | 231, 172 | 10.1, 9.6 |

The reference postpones the unscored actions, so its scored p99 is lower wherever capacity is short. The worst seed of `deep` took 497 s at p99 and 1,750 s at p100.

| Seed 51 of `deep` | All: p99 | Mirror egress, GB |
|---|---|---|
| Unlimited links | 489 | |
| Links, 60 GiB of inputs on each machine | 500 | 0.56 |
| The same with 20 GiB (6b26553) | 565 | 0.61 |
| `--lost-cache-share 0.333 --node-fault scheduler-crash` | 511 | 0.69 |
| `--cache-share 0` | 2,281 | 176 |

Without caches, the mirrors' links need 2,350 s for those bytes. But an action then takes 13.8 builds, as it did before this work (13.6, and 2,395 s), so
congestion still adds runs.

On real processes on one 8-core machine, `run --compare-idle-jobs` of `deep --scale 0.1 --time-factor 0.02 --seed 51 --unlimited-links` slowed 263 small changes by
1.06 at the median and 4.0 at p99 (6bbbfb5, one run). The target is 2.

Two simulations at `--scale 10` were stopped in their setup, after 44 minutes and at about 20 GB.

## What remains

- 450 s at p99, 850 s at p100 and 11 builds are missed. The p99 needs less work: an operator's machines could share local copies, and a run could keep its
  own output as one.
- The planner and the dispatchers forget which machines have copies when they restart. Polls could state them.
- The planner does not learn which machines go offline often, and places builds of several minutes on them too.

## A changed test

The test of a 600 s build beside forgers had a limit of 700 s with noisy durations, which the slowest of three runs exceeds on half of the
seeds. It now has 620 s with exact durations, as the test had at f65d1ca with 700 s, and 1,050 s with noise. A restart exceeds both.

## The exact rules of disputes

[Scheduler rules](../docs/scheduler-rules.md#disputes) gives the main rules. These are their edge cases in release
0.2.0.

### When a level ends

A few unlucky runs can dispute a package that mostly reproduces. So the base level goes on until its leading output is
3.75 standard deviations below half of the votes. A recipe that has already ended that way skips this, and the base
level waits for no offline operator. It also skips one that has failed, once the failures number at least three and half
of the action's operators. Then the action is built at the serial level.

If all runs differ, that test takes 18 runs over both levels, and the base level at least its proof. Votes that nobody
asked for shorten the serial level's proof, so the base level then takes that many more runs. The serial level ends with
its own proof, or with a passing quorum in which no two runs agree if that makes 18. The planner then abandons it.
Selection can add runs to skip slow machines, and a subscriber adds two.

A dispute proof must pass without the vouchers of any one output. While no output has more than a third of the votes,
selection leaves out the most valuable vouchers that the proof still depends on, and adds the missing runs at once.

The planner also abandons the serial level if most operators are online and, for 30 s, no output could pass even with
the vote of every operator that may be able to run it. That includes each offline operator, and for a day one whose
capable machine this planner saw leave. For a day after a restart or failover, it also includes each operator with a
delegated key that has not polled since. Suspend an operator, and revoke the key of a machine, that is gone for good, or
such an action keeps waiting for it. It waits for the runs in progress, except those that repeat their builds. Nothing
is abandoned while the roster has fewer operators than a quorum.

### A recipe with a history

On 18 operators or more, a recipe that was disputed last time starts both levels at once. The serial level stops if two
base runs agree.

There, an unchanged recipe whose last build became local, and of which no two base runs agree, first gets four serial
runs, on the cheapest of the first six trusted operators of its draw. If all differ, the planner abandons the level. If
two agree, the level takes its usual course. Three colluders among those six can thus keep a package local for one more
build, but can get no bytes accepted.

### Small rosters

A roster of fewer than 18 operators runs out of votes before that test decides. There, a builder repeats a serial build
until two of its own have equal outputs, at most six times, and signs the last. One operator more than a quorum starts
at once. On five operators, a package whose runs agree 70% of the time then becomes local with a computed probability of
2e-6. A recipe that has already become local gets single builds, and so does a builder without version 3 of the sandbox.

Three or four operators can differ without proving a dispute. They then repeat their runs until one differs from its own
first run. Once three have each repeated 20 times, the action is inconclusive. From its third run of an action on, a
machine builds the local inputs anew too.

On up to nine operators, votes can also split while each remaining operator is offline, incapable, overdue or failing.
After 30 s, each voter repeats its run up to 20 times, at either level. If that proves no dispute, the action waits
until an absent operator votes or is suspended. It also waits if several are absent and the voters are no majority, or
no more than a quorum.

### Dependents of a local output

The disputed outputs of an abandoned level become local. The assignment of a dependent then carries the recipes of its
local inputs.

If the recipe of a local input fails on a builder, that counts as a host error of the dependent. Once the operators that
have seen it in three runs pass the draw rule, builders sign the next one as the dependent's failure at that level. Its
log names the input. They do not while a run of the level has succeeded and the other online operators could complete a
quorum.

### Subscribers

A subscribing operator builds every action of its channels' live releases after the verdict, on its idle slots. A
reference operator that a live release names builds both levels of each dispute in them, also of an earlier one. What
either has missed is assigned again when one of its machines comes online, and every hour, until its vote is in the log.
