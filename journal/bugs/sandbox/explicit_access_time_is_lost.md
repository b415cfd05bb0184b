# An explicit access time did not read back

Found by an independent model-run test of sandbox version 3, before its release. Seven tests of CPython's `test_os` failed in a sealed build. A removed directory also showed one link.

**Cause.** The fix in sandbox/access_time_depends_on_mount.md always reported the modification time.

**Fix.** The token that can stand for a modification time holds an access time too. No read changes a modification time, so mount options have no effect. Not tried: a real access time in the future, which `strictatime` would replace. A link count of 0 is kept.

**Cost.** A write resets the access time to the modification time. Each distinct pair of unequal times takes one of the 2,097,152 entries of the file clock.

**Tests.** `explicit_access_time_lasts_until_a_write`, `removed_directory_has_no_link`, and the script `sandbox/explicit_access_time_is_lost` in tests/system.
