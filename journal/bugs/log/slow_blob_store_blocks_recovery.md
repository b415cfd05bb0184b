# log/slow_blob_store_blocks_recovery

Found by an independent model-run check of the log. A recovery repeated forever while the peers' store was slow.

**Cause.** The probes for one request outlasted its timeout.

**Fix.** A peer answers with the objects that it has confirmed in time, and the repair copies the rest. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** none.

**Test:** `tests/system/log/slow_blob_store_blocks_recovery.py`, and `a_slow_store_confirms_some_objects_before_the_timeout_of_a_peer`.
