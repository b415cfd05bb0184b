# log/unreadable_object_is_never_repaired

Found by an independent model-run check of the log. A replica never served a blob again whose object its server could not read.

**Cause.** The stub kept the repair from copying the blob.

**Fix.** An object whose read failed counts as no copy until it is read or overwritten. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** a requested blob is also copied from a peer during an outage.

**Test:** `tests/system/log/unreadable_object_is_never_repaired.py`.
