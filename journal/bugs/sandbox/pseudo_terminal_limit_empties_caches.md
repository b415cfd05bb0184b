# A 129th pseudo-terminal counted as a full disk

**Found by.** An independent model-run check of the sandbox.

**Symptom.** Every run was void, and each made its builder delete all unused inputs.

**Cause.** The open of `/dev/ptmx` fails with ENOSPC at the sandbox's own limit.

**Fix.** `find_space_fault`, which both tracers now share, recognizes that device. With 128 terminals in the build the error is the recipe's. With fewer it is the host's `kernel.pty.max`, which voids the run and deletes nothing.

**Tests.** `sandbox/pseudo_terminal_limit_empties_caches`, and `lease_is_refused_and_terminal_limit_is_no_full_disk`.
