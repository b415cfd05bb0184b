# A full disk was reported as a stalled upload

Seen once in a model-run test, and again in the output of tests/system/log/refused_source_blocks_recovery.py. `publish` said that replicas
with full disks "stalled or was too slow".

**Cause.** A server whose disk fills answers 507 and discards the partial file. The uploader retried, and after three copies reported only its lack of progress.

**Fix.** It then reports the server's last 507.

**Cost.** None.

**Test:** `a_disk_that_fills_during_each_attempt_is_reported_as_full` in crates/hearth-transfer/tests/upload.rs.
