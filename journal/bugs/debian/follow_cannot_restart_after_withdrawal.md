# `follow` could not restart after a withdrawal

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** Its first import failed on a lower version that the running process had accepted.
- **Cause.** The check against a forgotten `--suite` was skipped by a flag in memory.
- **Fix.** `debian/suites.txt` records the suites, and `follow` skips the check if it has all of them. A directory without that record [is checked](follow_without_suite_lowers_pin_after_upgrade.md).
- **Cost.** One more file.
- **Test.** The script, and `follow_takes_a_lower_pin_only_with_the_suites_of_the_last_import`.
