# log/abandoned_backup_never_recovers

Found by an independent model-run test of the log. A replica that was restored from a backup with an abandoned charter waited without end.

**Cause, fix and cost** are those of [log/empty_disk_stays_in_abandoned_log](empty_disk_stays_in_abandoned_log.md).

**Test:** the script.
