# log/unreadable_object_blocks_backups

Found by an independent model-run check of the log. One object that its server could not read failed every later backup.

**Cause.** Every failed read counted as an outage.

**Fix.** The backup overwrites it from the replica's copy. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** none.

**Test:** `tests/system/log/unreadable_object_blocks_backups.py`.
