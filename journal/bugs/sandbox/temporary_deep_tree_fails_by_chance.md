# A temporary deep tree failed the build only if a sample saw it

**Found by.** An independent model-run check of the sandbox.

**Symptom.** One recipe succeeded on an idle machine, and had a signed failure on a busy one.

**Cause.** The disk meter held a descriptor for each level, so each sample enforced the limit of 2,560 levels.

**Fix.** Beyond 256 levels the meter closes the parent, and returns to it through `..` and its offset. So it measures a tree of any depth, and only the scan after the build enforces the limit. Skipping the deep part was rejected, because files there would evade `disk_bytes`.

**Tests.** `sandbox/temporary_deep_tree_fails_by_chance`, and `temporary_deep_tree_is_allowed_and_measured`.
