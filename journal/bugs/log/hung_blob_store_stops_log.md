# log/hung_blob_store_stops_log

Found by an independent model-run check of the log. While a mounted blob store hung, the replicas stopped acknowledging appends.

**Cause.** Each timed-out probe left a thread blocked, until the pool that also applies entries was exhausted.

**Fix.** A probe holds one of 64 permits until its system call returns. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** one task for each probe.

**Test:** `tests/system/log/hung_blob_store_stops_log.py`, and `cancelled_probes_of_a_hung_directory_start_a_bounded_number_of_calls`.
