# A mirror that started on a full disk refused every failure log

**Found** by an independent model-run test of power losses and disk faults. After the space was freed, unbound uploads still got 507, with `/health` at 200.

**Cause.** The default of `max_unbound_bytes` was computed once, from the free space at the start.

**Fix.** It rises with the free space, and is never below what is stored. A limit that also falls would delete failure logs whenever the disk is full for a while.

**Cost.** One `statvfs` for each change of the table.

**Test.** CI requires tests/system/mirror/start_on_full_disk_refuses_failure_logs.py.
