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

## The exact rules

[Scheduler rules](../docs/scheduler-rules.md#preemption) gives the ranks. These are the edge cases in release 0.2.0.

### Choosing a victim

A run takes the victim that is available first, then the one of the lowest rank, and then the youngest. An overdue run
yields to background work only after 30 s. Within one release, preempting an overdue run takes a reservation.

A run that only waits, for another run's local build or resources or for a lost input, also yields to an equal rank of
another release, after 2 s. A background run preempts an overdue one only if it does not seem to hang, and its build
time is known or a run has succeeded.

An action that has had host errors on every machine of an operator, while one of them is idle, preempts only runs there
that are an hour old, or 30 s if another operator has succeeded. Each further error on all of the machines multiplies
that age by 4.

### Declared resources

A run that waits on its machine for declared `resources` preempts their holders by the ranks of preemption, unless one
of them is expected to end or is of its own release. Overdue holders of its own release yield once it has waited for 4
times its own and their known build times, for as long as they had run before, and for 30 s. Without a build time it
waits for an hour. A needed holder without a build time that is preempted in its first minute is then protected for two
minutes, unless another of its runs is overdue.

### The bound on wasted time

Preempting a young run counts against its operator for 16 times the lost time. A small release preempts none there while
two such preemptions by other releases count for each slot, so these preemptions waste up to about an eighth of the
slots' time. Preempting an overdue run does not count. The new packages of a release of over 32 are expected to take at
least the mean time of those that have a finished run. Until one has, long ones are soon overdue, so a stream of small
releases can waste most of their time, and they advance by reservations.

### Protection and reservations

Each preemption sets the action's *interval* to twice the lost time, and at least to twice its expected duration and to
4 s. Without a build time, that duration counts with at most 30 s, or the mean of its release's new packages. A
*protected* run keeps its slot for that interval. The next runs of an action are protected if a release needs it and it
does not seem to hang.

Any other work is protected by a *reservation*: one run that goes ahead of every queue. A run that has been queued for
30 s asks for one too. The flows share 1/256 of the slots for reservations, and at least half a slot, and pay for each
interval in advance. Background actions that are expected to finish count as a flow of their own, and so do those with
weaker evidence, such as a success of a suspected operator. So every action advances in a fleet of any size, a long
build finishes, and a hung one is protected for no more than that share.
