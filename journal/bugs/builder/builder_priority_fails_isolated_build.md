# An `isolated` build inherited the builder's nice value

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** `renice -n 5` failed on builders at nice 10, and the failure was signed.

**Cause.** Only the supervisor of a sealed build emulated the nice value.

**Fix.** From version 5, both tracers use one table of [thread attributes](../../thread-attributes.md).

**Tests.** `builder/builder_priority_fails_isolated_build`, and `child_inherits_priority_and_limits_and_changes_only_its_own`.
