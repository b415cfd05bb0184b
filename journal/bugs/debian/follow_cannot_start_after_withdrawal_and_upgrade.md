# After a withdrawal, `follow` cannot start in a directory of 0.2.0 (open)

- **Found by** a model, while fixing [follow_without_suite_lowers_pin_after_upgrade](follow_without_suite_lowers_pin_after_upgrade.md).
- **Symptom.** It exits with an error that names the withdrawn pin, as 0.2.0 does on a restart.
- **Cause.** The directory has no `suites.txt`, so a withdrawal looks like a missing `--suite`.
- **Fix.** None. Accepting the pins that already have a file took back a security update, which is worse. Writing `suites.txt` by hand ends it.
- **Test.** The script, which is expected to fail.
