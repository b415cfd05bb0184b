# log/corrupt_object_fails_every_backup

Found by an independent model-run check of the log. One corrupt object in a replica's blob store failed every backup for up to 30 days.

**Cause.** The backup started a repair only for corrupt local files.

**Fix.** It also removes the stub of a missing or corrupt object, so that the running replica copies the blob from a peer. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** none.

**Test:** `tests/system/log/corrupt_object_fails_every_backup.py`.
