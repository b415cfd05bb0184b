# An upgrade filled a small mirror beside larger ones

**Found** by an independent model-run test of the mirrors. It copied the history that it had evicted under 4ae497b, and failed `/health`.

**Cause.** A primary copied each output of an earlier sandbox, however many copies existed, and never evicted it.

**Fix.** By [the rule of two copies](../../two-last-copies.md), a third copy needs free space, and is evicted when that is low.

**Cost.** Such an output may have two copies instead of three.

**Test.** `mirrors_with_low_disk_space_keep_two_copies_and_fetch_no_third`, and tests/system/upgrade/upgrade_fills_small_mirror.py.
