# log/backup_succeeds_without_corrupt_tail

Found by an independent model-run check of the log. A backup exited 0 although an acknowledged entry of its tail was corrupt.

**Cause.** An omitted entry only added a line to the report.

**Fix.** The command stores the valid prefix and fails. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** none.

**Test:** `tests/system/log/backup_succeeds_without_corrupt_tail.py`.
