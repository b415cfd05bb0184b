# `promote` released a version that was yanked on its source

- **Found by:** an independent model-run test of the publisher's tools.
- **Symptom:** Stable's users upgraded to a version that was yanked on staging.
- **Cause:** `list_regressions` read no yanks.
- **Fix:** A package whose runtime closure only the source channel refuses is a regression, also if the target lacks the package or has no release. If either channel has a yank, the replica reads the whole release, one object for each lock.
- **Test:** `regressions_include_the_yanks_of_both_channels` in `crates/hearth-api/tests/release_reports.rs`.
