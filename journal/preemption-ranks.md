# Preemption by rank

**Problem.** Six rules chose the run that loses its slot, in four functions: one for a new run, and one each for overdue, suspended and waiting
victims. Resources had a fifth. Selection and the tickets each combined them in their own way, and every liveness fix had added an exception to one of them.

| Option | Result |
|---|---|
| A rank alone | Rejected by argument. An overdue run may be a long build, so it must stay while another slot will become free, and a young run's loss must be rationed. |
| **A rank says who may preempt whom, and one table says when** | Chosen. `victim.rs` has both, for slots and for resources, and the least `Victim` is taken. |
| Protecting the first builds of a large release until one ends | Not built. A release of hung recipes would then hold every slot. [That bug](bugs/scheduler/first_builds_count_as_hung.md) stays open. |

Three behaviors changed, because one function could not keep them without an exception each:

- A queued run takes a background run's slot after 2 s. Before, only a new run did, or one whose operator had nothing else.
- A queued run of a small release takes a young run's slot after 2 s, within the same ration.
- No run preempts background work on a faster machine while a slot is free.

Every scenario test passed unchanged. The code is no shorter: it has one path instead of five. `Job` went from 45 fields to 30, but only by moving
each mechanism's fields into a type in its module. No state was removed.

## Not done: fewer confirming builds on small rosters

The six builds of each vote run on all operators at once, so no vote can stop the others. Stopping each after three differing builds would let an operator
sign a minority output of a package whose runs agree 70% of the time in 15% of its votes, instead of under 1% (computed). The planner would have to see each build's
output, which polls do not carry.
