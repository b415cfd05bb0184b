# A wait ended shortly before its package was bound as local

**Found by** an independent model-run test of the planner and the release reports.

**Symptom.** `publish --wait --strict` exited 3 after a serial build exceeded the limits of three of five operators. 4ae497b did not have this bug.

**Cause.** The job showed as unbuildable during its remaining runs and the 30 s before the level is abandoned.

**Fix and cost.** It shows as building in both periods. Scheduling is unchanged.

**Tests.** `a_serial_level_that_will_be_abandoned_is_not_unbuildable`, and tests/system/scheduler/wait_ends_before_local_binding.sh.

## A regression: six serial builds for each vote

**Found by** a rerun of the script after 05fb7e6a. The package had no result after 280 s.

**Cause.** The two capable operators each made six confirming builds of 50 s (governance/mostly_reproducible_ends_local.md). Two votes cannot
pass, but the planner abandoned a level only once it had no run in progress.

**Fix.** A level that cannot pass does not wait for confirming runs. **Cost:** an operator has 30 s to raise its limit, and no longer a build plus 30 s.

**Tests.** `a_serial_level_that_cannot_pass_does_not_wait_for_its_confirming_builds`, and its counterpart for a level that can.

**What stays.** While some output can still pass, the first action of a recipe that always differs takes six serial builds. That is the cost of the
earlier fix, and 48 of the 83 s of scheduler/policy_change_during_escalation. These options were computed for five operators and a package whose runs agree 70% of the
time, which the design allows to become local once in 100,000 actions. None was built.

| Option | Why not |
|---|---|
| Single builds if all base votes differ | Local once in 200 actions. |
| Four builds in that case | Once in 13,000. |
| Repeat the base level until 12 runs differ, then single builds | Within the limit. But a package that always differs in parallel builds and agrees in 70% of serial ones would become local in up to 16% of its actions, and each third run builds the local inputs again. |
