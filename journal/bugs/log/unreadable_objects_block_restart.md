# log/unreadable_objects_block_restart

Found by an independent model-run check of the log. A replica could not recover while its peers' store answered HEAD and failed GET.

**Cause.** The peers kept describing a blob that they could not deliver.

**Fix.** An object whose read failed is not described. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** the first attempt still fails.

**Test:** `tests/system/log/unreadable_objects_block_restart.py`.
