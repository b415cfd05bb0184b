# log/returning_replica_erases_new_entries

Found by an independent model-run test of the log. A returning replica replaced entries that were acknowledged after
`--accept-data-loss`.

**Cause.** Its abandoned log ended in a higher term.

**Fix.** An accepted loss raises the term to the next multiple of 2^32. A replica that a later epoch contradicts
recovers again and archives its tail. Two cases remain, in which the operator must empty the absent disks: the model
found that giving up a growth leaves the later voters a majority of their own; and, by reasoning, a second acceptance by
replicas that never saw the first reuses its epoch.

**Cost:** archived segments stay on the disk.

**Test:** `a_returning_replica_archives_the_abandoned_history` in crates/hearth-consensus/tests/group.rs, loss_model.rs
and tests/system/log/paused_replica_returns_after_data_loss.py.
