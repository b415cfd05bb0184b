# log/backup_trusts_corrupt_durable_count

Found by an independent model-run check of the log. With one bit of `durable-count` flipped, a backup exited 0 without an acknowledged yank.

**Cause.** A corrupt count read as 0, so no tail was exported.

**Fix.** An unknown count is taken from a scan of the segments. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** that scan.

**Test:** `tests/system/log/backup_trusts_corrupt_durable_count.py`, and `a_restore_keeps_every_committed_entry_of_any_set_of_crash_backups`.
