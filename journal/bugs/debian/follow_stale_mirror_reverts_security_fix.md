# A stale mirror made `follow` revert a security fix

Found by an independent model-run check of the Debian tools. apt upgraded a fixed program to a build against the vulnerable library.

**Cause.** Only the newest date of all suites was compared, so an older security suite counted as a withdrawal.

**Fix.** `debian/suite-dates.json` records the newest date of each suite, under its requested name and under the pair of `Suite` and `Codename`. `import debian` and `follow` skip a mirror with an older one. While every mirror is stale, `follow` publishes nothing, as when all are down. Each `InRelease` is verified twice.

**Test.** The script, `each_suite_only_advances_under_either_name`, `stale_mirror_is_skipped` and debian/import_skips_stale_suite.
