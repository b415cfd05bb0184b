# A mistake in the client's settings blocked the archive's packages

Found by an independent model-run test of the fixes to publishing and Debian. apt installed nothing.

**Cause.** The hook opened the client before it looked at the files.

**Fix.** It first checks whether a file has a revision of the channel or a version in a stored history, which needs no
configuration.

**Test.** tests/system/debian/hook_blocks_archive_packages.sh (required in CI).
