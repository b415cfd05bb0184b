# A second fix dropped a base of the target

Found by an independent model-run check of publishing. A second fix that listed only the first was promoted, and the replaced packages became pending.

**Cause.** `promote` compared the trailer with its own filtered list, not with the target's bases.

**Fix.** Each base of the target must stay. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/second_fix_makes_rebuilding_target_pending.sh, and `promotion_keeps_each_base_of_a_rebuilding_target` in crates/hearth/tests/client/replacements.rs.
