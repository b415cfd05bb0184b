# Access times depended on mount options

Found by an independent model-run test of the sandbox. `noatime` and `relatime` machines built different pax archives.

**Cause.** An explicit access time stayed visible until a read replaced it.

**Fix.** Version 3 always reports the modification time. The first attempt failed the test: a `statx` that asks only for the access time gets no other from the kernel. The stub therefore adds them to the mask.

**Cost.** An explicit access time did not read back, which broke test suites. sandbox/explicit_access_time_is_lost.md has the correction.

**Tests.** `explicit_access_time_lasts_until_a_write`, and the script `sandbox/access_time_depends_on_mount` in tests/system.
