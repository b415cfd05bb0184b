# log/failed_blob_store_blocks_restart

Found by an independent model-run check of the log. A replica exited at every start while its mounted blob store failed.

**Cause.** Every I/O error counted as a mistyped path.

**Fix.** The directory is opened at its first use. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** a start waits up to 2 s for a hung mount.

**Test:** `tests/system/log/failed_blob_store_blocks_restart.py`.
