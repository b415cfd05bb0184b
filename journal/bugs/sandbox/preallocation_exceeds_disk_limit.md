# A preallocated output exceeded `disk_bytes`

Found by an independent model-run test of the sandbox. A build held 100 MB under a limit of 20 MB, and succeeded.

**Cause.** The filter refused `fallocate` but not `ioctl(FS_IOC_RESVSP64)`, and the meter counts only the sizes of output files.

**Fix.** Version 3 refuses the requests that allocate, share or list extents. A version 2 action can still preallocate unmetered.

**Cost.** `cp` makes real copies on file systems that could share extents.

**Tests.** `preallocation_request_is_unsupported`, and the script `sandbox/preallocation_exceeds_disk_limit` in tests/system.
