# New disks dropped variants

**Found** by an independent model-run check of mirrors. Three permitted disk replacements lost 11 or 12 of 12 current variants.

**Cause.** Variants that a quota had evicted filled their operator's share of the repair queue, and later ids were dropped silently.

**Fix.** The handover asks the peers about every refused variant, and waits for those that exist. See [the decision](../../mirror-deletions.md).

**Cost.** A scan lists 512 variants of an operator for builders at a time, not 1,024.

**Test.** `variants_that_no_mirror_stores_hide_no_stored_one`, and tests/system/mirror/new_disks_drop_variants.py.
