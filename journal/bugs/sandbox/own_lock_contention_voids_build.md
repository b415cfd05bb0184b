# A build's own `flock` contention voided its run

Found by an independent model-run test of the sandbox, as a regression of 7c7f289.

**Cause.** A sibling locked and closed the input between the scans at the entry and the exit of the call.

**Fix.** A successful `flock` marks every pending `flock` on that input as contending with the build.

**Cost.** None known.

**Test.** `tests/system/sandbox/own_lock_contention_voids_build.sh`.
