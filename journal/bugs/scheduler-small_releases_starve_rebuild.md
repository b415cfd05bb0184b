# Frequent small releases halved a rebuild

**Found by** an independent model-run test of the scheduler.

**Symptom.** With one small release a second, one-slot builders took 88 runs for 12 packages of a possible 22.

**Cause.** Protection belongs to the preempted action, and the freed slot went to another action that had none.

**Fix and cost.** Each pool limits the time that it loses to such preemptions. One run of the script gave 16 packages in 64 runs. A release's own preemptions do not limit it, so that its chains stay fast. The third small release in quick succession can wait for a whole run on one-slot builders.

**Tests.** `frequent_small_releases_leave_a_rebuild_most_of_the_fleet`
