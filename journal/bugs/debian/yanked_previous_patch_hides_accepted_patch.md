# A yanked previous patch hides an accepted one

Found by an independent model-run check of [the fix for irreproducible patches](replaced_irreproducible_patch_drops_first_patch.md), which reopened it.
The second patch makes one dependent irreproducible, the first is yanked, and the third fails. Another dependent then moves from the second patch to none.

**Cause.** By reading: `needs_previous_patch` keeps the first patch although it is yanked.

**Fix.** None was tried. The case that the earlier fix repairs needs no yank, so it stays.

**Test.** The script, as an expected failure.
