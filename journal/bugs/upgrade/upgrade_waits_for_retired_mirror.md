# An upgrade waited for a mirror that had been retired

**Found** by an independent model-run test of the mirrors. Every listed mirror failed `/health` for an hour.

**Cause.** 4ae497b recorded no handovers, so each earlier removal looked new.

**Fix.** A mirror records the position of its table at the upgrade, and does not await the mirrors that were removed before it.

**Cost.** If such a mirror still runs but is silent, its last copies are found only by the hourly check.

**Test.** `a_mirror_that_was_removed_before_the_upgrade_is_not_awaited`, and tests/system/upgrade/upgrade_waits_for_retired_mirror.py.
