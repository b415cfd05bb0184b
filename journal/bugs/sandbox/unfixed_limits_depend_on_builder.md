# `ulimit -l` met the builder's hard limit

**Found by.** An independent model-run check of the sandbox.

**Symptom.** `ulimit -l 1024` failed on builders with 64 KiB, although the build read the limit as unlimited.

**Cause.** Only reads of such limits were emulated.

**Fix.** From version 5, changes are emulated too: see [thread attributes](../../thread-attributes.md).

**Tests.** `sandbox/unfixed_limits_depend_on_builder`, and `child_inherits_priority_and_limits_and_changes_only_its_own`.
