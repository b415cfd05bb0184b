# `sched_setattr` met the builder's nice value

**Found by.** An independent model-run check of the sandbox.

**Symptom.** Selecting `SCHED_BATCH` at the reported nice value 0 failed with EPERM on builders at nice 10.

**Cause.** `getpriority` was emulated, and the calls that set a policy were not.

**Fix.** From version 5, the policy is one of the emulated [thread attributes](../../thread-attributes.md).

**Tests.** `sandbox/scheduling_policy_depends_on_builder`, and `priority_and_limits_follow_the_rules_of_linux_from_fixed_values`.
