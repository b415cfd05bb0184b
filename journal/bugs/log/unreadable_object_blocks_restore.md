# log/unreadable_object_blocks_restore

Found by an independent model-run check of the log. One object that its server could not read failed `restore --accept-missing-blobs`.

**Cause.** Every failed read counted as an outage.

**Fix.** An object that fails three times while the manifest is readable is a missing blob. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** 1.5 s for each such object.

**Test:** `tests/system/log/unreadable_object_blocks_restore.py`, and `a_fault_affects_only_its_object_and_an_outage_proves_no_damage`.
