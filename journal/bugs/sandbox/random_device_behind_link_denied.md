# `/dev/fd/N/urandom` could not be opened

Found by an independent model-run test of sandbox version 3, before its release. The open failed with EACCES.

**Cause.** The supervisor let the kernel resolve the path, so the link to `/proc/self` led to the supervisor.

**Fix.** It resolves the path itself, with the calling process for `/proc/self`.

**Cost.** One `lstat` for each component of a refused open or of one under `/proc`.

**Tests.** `link_to_proc_self_leads_to_the_calling_process`, and the script `sandbox/random_device_behind_link_denied` in tests/system.
