# `yank --undo` withdrew nothing

Found by an independent model-run test of publishing and Debian. It printed "Restored" for apt's version after a yank of the
recipe's.

**Cause.** It never read the current yanks.

**Fix.** It withdraws every advisory for the same file or patch, and fails with the name of any other that covers the version.

**Test.** tests/system/debian/undo_reports_restored_but_stays_yanked.sh (required in CI).
