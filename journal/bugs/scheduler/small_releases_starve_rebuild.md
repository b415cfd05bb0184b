# Frequent small releases halved a rebuild

**Found by** an independent model-run test of the scheduler.

**Symptom.** With one small release a second, one-slot builders took 88 runs for 12 packages of a possible 22.

**Cause.** Protection belongs to the preempted action, and the freed slot went to another action that had none.

**Fix and cost.** Each pool limits the time that it loses to such preemptions. One run of the script gave 16 packages in 64 runs. A release's own preemptions do not limit it, so that its chains stay fast. The third small release in quick succession can wait for a whole run on one-slot builders.

**Tests.** `frequent_small_releases_leave_a_rebuild_most_of_the_fleet`

**Later measurement.** The limit covers young runs only. In the planner's scenarios, rebuilds of new packages of 6 s lost 3% to 17% of five slots' time. Those of 20 s and 60 s lost
up to 79% beside frequent small releases, presumably because a first build is soon overdue. With known build times of 20 s it was 3%
(`small_releases_waste_less_than_an_eighth_of_a_rebuild_with_known_build_times`). Charging the preemptions of overdue runs was not tried: it would protect hung builds.
scheduler/first_builds_count_as_hung.md continues this.
