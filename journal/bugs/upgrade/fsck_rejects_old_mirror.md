# `fsck mirror` rejected an intact directory of 8aa4b1e

**Found** by an independent model-run test of the operator's tools.

**Cause.** That version had no `blobs.redb`, in which `fsck` looks for missing blobs.

**Fix.** Without either table, `fsck` derives a temporary one from the evidence. Skipping the check would pass a directory that lacks blobs.

**Cost.** A replay of the log. If both tables of a later version were deleted, its evicted outputs count as missing.

**Test.** `fsck_finds_a_deleted_blob_and_a_damaged_table`, and tests/system/upgrade/fsck_rejects_old_mirror.py.
