# An input that was cached while the clock was ahead showed other times

**Found by.** An independent model-run check of the sandbox.

**Symptom.** After the clock's correction, `gzip` stored another time for a file of a root layer.

**Cause.** The stub takes a change time after the build's start for a change by the build.

**Fix.** A tree's snapshot records whether each change time is in the future, so a step back invalidates it. Normalization, which precedes each new verification, renews such a time. It applies to every version.

**Tests.** `sandbox/input_cached_before_clock_step_leaks_times`.
