# An idle fleet restarted a superseded long build

**Found by** an independent model-run test of the scheduler.

**Symptom.** A superseded first build of 22 s had no record after 296 s, with 23 of 24 slots idle.

**Cause.** An overdue run that no release needed was cancelled, and then ran only in reservations, which it shared with hung builds.

**Fix and cost.** Such a job keeps and takes idle slots, queues nothing behind other runs, and yields to any other job. A hung build cannot be told from a long one, so a superseded hung build now uses idle slots until a run exceeds its time limit, and again after a failover. journal/liveness.md had rejected this for that cost. A cap on the age was rejected because it leaves the bug for longer builds.

**Tests.** `an_idle_fleet_does_not_restart_a_superseded_long_build`. The test that a removed hung recipe holds no slot is replaced by `a_hung_recipe_holds_few_slots_and_only_idle_ones_once_it_is_removed` and `a_removed_hung_recipe_holds_no_slot_after_its_time_limit`.
