# A yank on the target of `promote` masked one on its source

**Found by** an independent model-run test of the planner and the release reports.

**Symptom.** `promote` released a version that was yanked only on staging while its dependency was yanked on stable.

**Cause.** The source's yanks were skipped for a package with any yank of the target in its closure.

**Fix and cost.** Every yank of the source is checked unless the target has one of the same package and version. A yank of one file on the source is refused even if the target yanks that file's whole version.

**Tests.** `yank_of_a_dependency_on_the_target_masks_no_yank_of_the_source`, and tests/system/scheduler/target_yank_masks_source_yank.sh.
