# An isolated build missed a briefly full disk

Found by an independent model-run test of the known issues. A builder signed the output of a recipe's fallback path.

**Cause.** Only samples of the free space watched such a build, and they show no quota.

**Fix.** In version 3 the tracer stops at every call, and ENOSPC or EDQUOT voids the run. A filter cannot select the calls: a trap to the tracer fails in a thread that the build traces, and a notification shows no result. EDQUOT is untested, because the test kernel has no quota format.

**Cost.** On a loaded machine, 300 short processes took 3.1 s instead of 1.3 s, and 40,000 one-byte calls 1.5 s instead of 0.2 s. Sealed builds are unaffected.

**Tests.** The script `sandbox/isolated_build_misses_brief_full_disk` in tests/system, and `sandbox/isolated_build_survives_failed_write`.
