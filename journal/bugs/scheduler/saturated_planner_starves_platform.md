# A saturated planner starves a platform

**Found by** an independent model-run check of the rollout.

**Symptom.** With the planner's thread saturated, one of two equal platforms got 823 of 4,000 runs, or none. All slots could stay idle for 20 s.

**Cause.** Admission took the first platform with room, and ran only when no job was dirty.

**Fix.** Platforms admit in round-robin order, and admission gets a tenth of the steps during a backlog ([the planner's thread](../../planner-thread.md)). The script then gave 2,032 and 1,968 runs. No cost was measured.

**Tests.** `platforms_with_room_get_equal_numbers_of_admissions`, `a_backlog_of_dirty_jobs_does_not_stop_admission`, and the script in tests/system, which is too long for CI.
