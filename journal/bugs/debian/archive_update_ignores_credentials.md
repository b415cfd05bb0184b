# The download of the archive's update lacked apt's credentials

Found by an independent model-run test of the fixes to publishing and Debian. Every upgrade failed with status 401.

**Cause.** The worker ran `apt-get download` after it had become `_apt`.

**Fix.** The method's first process, which stays root, runs it in a directory that `_apt` owns, so that apt drops its privileges
by itself. Cost: root rewrites the control member of that file, after apt has verified it.

**Test.** tests/system/debian/archive_update_ignores_credentials.sh (required in CI).
