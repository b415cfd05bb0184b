# One operator's quota failed a mirror's health check

**Found** in [`large` at full size](../../large-rollout.md). A mirror with 7 GB free logged "no storage space" and answered `/health` with 503.

**Cause.** If the quota for unbound blobs evicts a chunked upload as it is recorded, its last chunk gets 507. The handler took each 507 for a failed write.

**Fix.** The quota's error is no longer reported as one of the disk.

**Test:** `an_exceeded_quota_is_no_disk_error_but_a_failed_write_is` in crates/hearth-mirror/src/upload_tests.rs.
