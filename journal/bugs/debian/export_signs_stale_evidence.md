# An export signed what the log had yanked or superseded

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** With a stale source and no mirror, an export kept a yanked file, and one from a new home replaced release 2 with the unpatched release 1.
- **Cause.** Only a download looked at the yanks that the log reports, and an unchanged file needs none. Nothing read the log's latest release, or the directory's.
- **Fix.** `check_recency` tests all three before anything is written. To omit the package instead would delete files for a yank whose version is unknown.
- **Cost.** An export fails while no source serves the log's latest release or yank.
- **Test.** `export_keeps_yank_that_log_reports.sh`, `export_returns_to_earlier_release.sh`.
