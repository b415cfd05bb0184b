# log/backup_of_crashed_replica_omits_entries

Found by an independent model-run test under load. The backup of a killed replica exited 0 without 88 acknowledged leaves.

**Cause.** It ended at the saved committed position, which lags by up to 3 s. A running replica catches up during the backup's wait, and a crashed one does not.

| Option | Why not |
|---|---|
| Fail if entries are omitted | The last disk after a crash could not be backed up |
| Export those entries as committed | A leader may have replaced them, and a recovering replica never gives up a committed entry |

**Fix.** The later durable entries go into one more archive, the *tail*, which a restore appends as an uncommitted segment. It is read twice, because a running
replica can replace it. Backups are ordered by their committed entries first, so a replaced tail hides no committed entry of another backup.

**Cost.** A manifest with a tail has a longer name, which earlier builds refuse.

**Test:** the script, and `an_export_holds_the_durable_entries_and_imports_as_a_lost_disk` in store.rs.
