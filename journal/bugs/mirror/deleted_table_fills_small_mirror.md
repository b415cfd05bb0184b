# Deleting blobs.redb filled a small mirror

**Found** by an independent model-run test of the mirrors. After the replay it copied all history that its larger peers kept.

**Cause.** The fix of mirror/disk_replacement_loses_old_outputs.md removed the check of free space.

**Fix.** By [the rule of two copies](../../two-last-copies.md), only a first or second copy ignores it. After a replay, third copies are fetched until disk space would be low.

**Cost.** Such a mirror keeps an eighth of its disk free instead of a quarter.

**Test.** `mirrors_with_low_disk_space_keep_two_copies_and_fetch_no_third`, and tests/system/mirror/deleted_table_fills_small_mirror.py.
