# One package state for the pages and the commands

## Problem

The dashboard and `status` each combined the log, a mirror and the planner in their own way. In a browser, on 340 packages,
a yanked package was "installable", an unbuildable one was being built, and the front page stopped at 220, 297 or 308 of 318:
its last reload showed a cached report. An idle page never reloaded, because a reload cleared the search field.

## Decisions

`PackageStatus::refine` is the one rule. Each source sets its own condition, in any number of calls.

| Question | Options | Choice |
|---|---|---|
| Who counts a release's yanked packages with their dependents? | The replica or the scheduler would read every package for each query. A mirror already reads every derivation to say what is installable. | The mirror. The replica lists the yanks and answers for one package, so that answer needs no mirror. |
| Which counts does a page show? | The cached report's are stale. The dashboard's own state is current, but cannot say "installable". | Its own, divided by the report's. What the report did not count stays "accepted". A yank or the end of a rebuild changes the cache key. |
| How does a page stay current? | A meta refresh clears the form. An iframe cannot take the height of its content. | A script that replaces the regions that differ. |
| What do pages ask of the nodes? | Each package page made three requests besides the one for the log's size. | Shared responses, with a fixed rate for each kind. A page still waits for a log size that was requested after it arrived. |

The alternatives were rejected by reading, and not built.

The contradicted count was 0 because only votes at the level of an action's first binding were compared, and only with that
binding. Every record is now compared, at each binding.

## Measurements

On a 32-core machine with a load average of 130 to 230 from other work, so the times are upper bounds. Four views of each page.

| Page | 325 packages, debug build | 60,004 packages, 40,000 or more unfinished, release build: first view; later views |
|---|---|---|
| Front page | 20 to 46 ms | 1.2 to 2.3 s; 0.13 to 1.3 s |
| List, search, status filter | 13 to 31 ms | 0.2 to 2.5 s; 0.15 to 1.5 s |
| Package with 2,758 in its build graph (small: `hello`) | 14 to 35 ms | 2.1 to 2.6 s; 0.2 to 1.2 s |
| Disputes | 12 to 71 ms | 2.3 to 3.0 s; 0.5 to 3.0 s |
| Comparison | 25 to 63 ms | 1.2 to 5.2 s; 0.4 to 4.4 s |
| Operators, cluster | 10 to 28 ms | 2 to 520 ms |

A page waits up to 2 s for a mirror's first answer, and is then shown without it. A finished release of that size was not timed.

With 300 recipes made five times slower, the estimate was 10 s with 47 s left, before any of them had finished. It then was
37, 29, 20 and 10 s with 42, 31, 21 and 11 s left, on the page and in `status`.
