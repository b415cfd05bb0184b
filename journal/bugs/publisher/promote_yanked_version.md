# `promote` replaced an installable package with a yanked one

- **Found by:** an independent model-run test of the scheduler, and one of the publisher's tools (`promote_ignores_yanks`).
- **Symptom:** After `promote`, stable refused a library and its dependent.
- **Cause:** `list_regressions` read no yanks.
- **Fix:** The target's yanks are applied to both releases, at [the same cost](promote_releases_yanked_version.md) as the source's.
- **Test:** `regressions_include_the_yanks_of_both_channels` in `crates/hearth-api/tests/release_reports.rs`.
