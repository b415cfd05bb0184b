# One build's lease on an input blocked another build

**Found by.** An independent model-run check of the sandbox.

**Symptom.** A second build's `cat` of the input timed out, and its failure was signed.

**Cause.** Builds share the inodes of inputs, and their user owns them, so `F_SETLEASE` succeeded.

**Fix.** From version 5, the filter fails `F_SETLEASE` and `F_SETDELEG` with EINVAL, as Linux does with `fs.leases-enable = 0`. Refusing only leases on inputs was rejected: another thread can replace the descriptor after the check, and leases also depend on the host's file system.

**Cost.** A build cannot take a lease on its own files. An action of an earlier version can still take one on an input.

**Tests.** `sandbox/input_lease_blocks_other_build`, and `lease_is_refused_and_terminal_limit_is_no_full_disk`.
