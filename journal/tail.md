# The tail of a rebuild

**Problem.** Packages that need a local build were background work, so a quarter of `deep` waited for the rest whatever its
demand, and the reported percentiles left them out. The last verdict came after 2.5 times the 99th percentile. A prototype had
shortened the tail with four planner changes, which were measured only together.

**Method.** One build of c71f90c had every change behind an environment variable, and was never committed. Every figure is
simulated: the mean over the seeds of one run each, in seconds, from a saved setup. `all_p100_ms` of one seed varies by a factor of
two between similar planners, so differences under 20% in its mean are noise.

```sh
hearth-bench generate deep --seed N --unlimited-links --output-directory workload
hearth-bench simulate workload --input-cache-gib 60 --setup-file setup.bin
```

## What was kept

Each row adds one change, on seeds 1 to 8 and 11 to 15 of `deep`. None adds a constant.

| | All: p99 | All: p100 | Scored: p99 | Scored: p100 | Demand p90 | Builds for each action | Seeds with a lower p99 of all |
|---|---|---|---|---|---|---|---|
| Before | 594 | 1,486 | 433 | 727 | 234 | 11.7 | |
| Local builds are no background work | 587 | 1,244 | 475 | 839 | 274 | 11.3 | 7 of 13 |
| An action is due after its own chain | 568 | 1,305 | 472 | 751 | 271 | 11.3 | 11 of 13 |
| A dispute proof's missing runs start at once | **498** | **1,096** | 482 | 811 | 287 | 11.3 | 13 of 13 |

The worst seed went from 692 to 584 s at p99, and from 3,088 to 2,172 s at p100. The scored packages pay for the first change,
because the others now take their turn. With only the other two, four seeds gave 531 s for all and 356 s for the scored, against
477 and 461 s with all three.

The third change was not among the prototype's. A trace of the last actions showed disputes whose last runs started one after
another, each behind a queue. A proof must pass without any one output's vouchers, and the planner left out the largest
group. Under the odds rule a single vote of a small operator can be worth more. Selection then found nothing missing, the judge
disagreed, and the fallback added one operator for each round. On seed 12 an unreproducible package now takes about 19 runs at each level.
On seed 13 it took 23 before.

| Five seeds each, before and after | All: p99 | All: p100 | Scored: p99 |
|---|---|---|---|
| `deep`, seeds 21 to 25, not used to choose | 578, 473 | 1,779, 1,419 | 391, 457 |
| `uniform` | 697, 540 | 1,175, 961 | 152, 449 |
| `flat` | 491, 460 | 1,561, 1,202 | 343, 456 |
| `deep --operator-count 30` | 1,961, 1,966 | 2,380, 2,289 | 1,243, 1,962 |

For seeds 11 and above, "before" is a build of a slightly later commit, without the environment variables.

With links and without volunteers' caches, seeds 12 and 13 went from 1,915 and 1,952 s to 1,787 and 1,924 s at the p99 of all, and from
1,039 and 1,113 s to 1,751 and 1,904 s at the scored p99. The experimental build did not simulate caches.

## The prototype's four changes

Each by itself, on seeds 11 to 15, after the first change above and without the other two.

| | All: p99 | All: p100 | Scored: p99 | Scored: p100 | |
|---|---|---|---|---|---|
| None | 618 | 1,220 | 480 | 902 | |
| An action is due after its own chain | 596 | 1,397 | 455 | 817 | kept |
| Two probe runs for a package without history | 625 | 1,289 | 478 | 863 | dropped |
| Long builds aim at 55% of the time left, and short ones have a lateness cost of 0.3 | 626 | 1,444 | 446 | 914 | dropped |
| A history of disagreement outlasts a recipe change | 608 | 1,313 | 462 | 860 | dropped |
| All four | 599 | 1,394 | 467 | 669 | |

Together they shorten only the scored p100, at the price of a new job state and seven constants.

## What else failed

Each was added to the three kept changes. The cells are without it and with it, on the same seeds.

| Change | Seeds | All: p99 | All: p100 | Scored: p100 |
|---|---|---|---|---|
| Two votes to spare once runs differ | 12 | 501, 543 | 1,114, 1,024 | 828, 785 |
| The same from the start, if they differed at the last build | 12 | 501, 521 | 1,114, 1,020 | 828, 805 |
| Long builds aim at 55% of the time left | 9 | 495, 507 | 1,007, 962 | 844, 807 |
| The forecast counts four rounds for an escalated package, also after a recipe change | 10 | 504, 525 | 1,018, 1,033 | 844, 794 |
| A history of disagreement outlasts a recipe change | 4 | 477, 478 | 1,035, 960 | 860, 933 |
| Probe runs | 5 | 498, 550 | 1,051, 972 | 857, 637 |
| Packages without history go first, and a long one is expected to take twice its age | 10 | 504, 517 | 1,018, 970 | 844, 716 |

[local-work.md](local-work.md) continues with local builds and demand.

## The exact rules of hedging

[Scheduler rules](../docs/scheduler-rules.md#hedging) says when a run is overdue. Fetching adds to a run's age only
beyond the time that its inputs take at 4 Mbit/s. Release 0.2.0 handles these cases:

| Situation | Response |
|---|---|
| Fewer than half of the runs have finished | Three runs become overdue each time that their age doubles. |
| No run has succeeded | Hedged runs use only idle slots and reservations. For a package with a build time, that takes overdue runs of two operators. If no release needs the action and a run has exceeded a limit, new runs use only reservations. |
| The package has no build time, and another version of it finishes | The runs are judged again by that time, so a superseded long build resumes on idle slots. |
| A finished run's record is 4 s late | The run is overdue. That time grows with the log's latency. |
| Some run has succeeded, and no quorum exists without the overdue ones | They are restarted, at twice the overdue age or later. The next attempt gets at least twice that time. An error adds none. Votes that the planner did not time count once they outnumber the runs. |
| The same, and a finished run has no record | If its operator has another machine, the run is repeated after its build time, and at least 10 s. |
| Only an earlier planner timed the successes, and the recipe is new or changed | Their median delay since the draw caps the expected duration, and a restart waits for 4 times that delay. The node dates them by the log sizes that it samples every second. Its outage at the time of the draw adds to the delay, by at most an hour. |
| A success is logged after its machine lost its dispatcher | It permits restarts too. They wait for 4 times its delay since the lease. |
| A build is too long to repeat before its due time | It has [spare runs](spare-runs.md) for the machines that are expected to go offline, and for the votes that are expected to dissent. |
