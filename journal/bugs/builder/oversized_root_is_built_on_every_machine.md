# An oversized root was built on every machine

Found by an independent model-run check of [the quota errors](../../quota-errors.md).
Root layers that fit no quota were built on 23 of 24 machines. By reading, on a large fleet the exclusions expire before the last machine is tried. The quota errors caused it.

**Cause.** A quota error counted toward no limit of attempts, which suits only a refusal that costs nothing.

**Fix.** One that comes after over 5 s also counts as a host error. Root layers [give no quota error any more](large_root_misses_large_machines.md), so that rule remains for inputs whose disk blocks exceed the quota.

**Test.** The script, and `a_slow_build_over_every_quota_is_unbuildable_before_most_machines_have_tried_it`.
