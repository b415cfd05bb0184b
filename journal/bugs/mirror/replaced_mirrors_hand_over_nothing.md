# Replacing all holders of a blob lost it

**Found** by an independent model-run test of the mirrors. The removed mirrors still ran and held an `isolated` output, which became `lost`.

**Cause.** A mirror asked only the mirrors of the current charter.

**Fix.** It also asks the last 64 removed ones. Only their positive answers count, since most are gone for good.

**Cost.** A removed mirror that hangs delays a query for a missing blob by 2 s.

**Test.** `a_mirror_is_healthy_only_once_it_has_copied_its_new_share_from_removed_mirrors`, and tests/system/mirror/replaced_mirrors_hand_over_nothing.py.
