# A wait ended shortly before its package was bound as local

**Found by** an independent model-run test of the planner and the release reports.

**Symptom.** `publish --wait --strict` exited 3 after a serial build exceeded the limits of three of five operators. 4ae497b did not have this bug.

**Cause.** The job showed as unbuildable during its remaining runs and the 30 s before the level is abandoned.

**Fix and cost.** It shows as building in both periods. Scheduling is unchanged.

**Tests.** `a_serial_level_that_will_be_abandoned_is_not_unbuildable`, and tests/bugs/planner3/wait_ends_before_local_binding.sh.
