# log/backup_refuses_recently_recovered_replica

Found by an independent model-run check of the log. A replica that crashed within 3 s of its recovery could not be backed up.

**Cause.** The export required the file `committed`.

**Fix.** Without it, the whole log of a recovered replica is a tail. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** that tail is one archive, in memory.

**Test:** `tests/system/log/backup_refuses_recently_recovered_replica.py`, and `a_restore_keeps_every_committed_entry_of_any_set_of_crash_backups`.
