# `getrandom` failed on a partly writable buffer

**Found by.** An independent model-run check of the sandbox.

**Symptom.** It returned EFAULT where Linux returns 4,096.

**Cause.** The supervisor took a partial copy for a failure.

**Fix.** From version 5, it returns the number of copied bytes.

**Tests.** `sandbox/getrandom_fails_on_partly_writable_buffer`, and `random_calls_and_removal_of_the_vdso_work_as_on_linux`.
