# log/lagging_backup_hides_entries

Found by an independent model-run check of the log. `restore` took a stopped follower's backup, and lost 20 acknowledged entries of the leader's.

**Cause.** Backups were ordered by the saved committed position, which lags.

**Fix.** The last position decides. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** competing tails are read.

**Test:** `tests/system/log/lagging_backup_hides_entries.py`, and `a_restore_keeps_every_committed_entry_of_any_set_of_crash_backups`.
