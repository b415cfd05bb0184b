# log/truncated_listing_restores_old_backup

Found by an independent model-run check of the log. With over 1,000 manifests on a server without ListObjectsV2, `restore` took an old backup.

**Cause.** `object_store` ignores `IsTruncated`.

**Fix.** A truncated page without a continuation token is an error. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** none.

**Test:** `tests/system/log/truncated_listing_restores_old_backup.py`, and `a_truncated_listing_needs_a_continuation_token`.
