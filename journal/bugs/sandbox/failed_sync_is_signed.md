# A builder signed a failure that EIO caused

Found by an independent model-run test of the known issues. A build's `fsync` failed during a disk outage.

**Cause.** Only ENOSPC and EDQUOT voided a run.

**Fix.** The monitor reads the file system's writeback error counter after each run, and checks that it is still writable. `syncfs` would also write every temporary file of every build. The `fsync` of an empty `volatile` overlay reads the same counter and writes nothing, so `syncfs` remains only where that cannot be mounted.

**Cost.** One more mount: an empty `hearth build`, which runs two sandboxes, took 157 ms instead of 138 ms on a loaded machine. An error in any file of that file system voids the run. A failed read of a build's own file is not detected.

**Tests.** The script `sandbox/failed_sync_is_signed` in tests/system, and `sandbox/build_survives_failed_writeback`.
