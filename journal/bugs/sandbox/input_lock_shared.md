# Concurrent builds shared locks on inputs

Found by an independent model-run test of the sandbox. `flock -n` on a script failed, and the failure was signed.

**Cause.** Builds mount the same cached inode.

**Fix.** An `flock` on a read-only mount that fails or is interrupted voids the run, unless the build held a lock on that file at the call's entry or exit. `fcntl` locks cannot conflict there, since a write lock needs a writable descriptor. Rejected without a trial: an overlay for each input, which changes the device numbers that old actions see.

**Cost.** Two stops for each `flock`, and a repeated run after a conflict.

**Tests.** The script `sandbox/input_lock_shared` in tests/system, and `lock_on_an_input_voids_the_run_unless_the_build_holds_it`.
