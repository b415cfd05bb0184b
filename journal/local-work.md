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
