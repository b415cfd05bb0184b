# A soft limit could not reach the hard one

**Found by.** An independent model-run check of the sandbox.

**Symptom.** Raising `RLIMIT_NPROC` to the value just read failed, and a lowered limit read back as unlimited.

**Cause.** Only reads of such limits were emulated.

**Fix.** From version 5, changes are emulated too: see [thread attributes](../../thread-attributes.md).

**Tests.** `sandbox/soft_limit_cannot_reach_hard_limit`.
