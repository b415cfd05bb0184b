# A promotion brought a yanked version

Found by an independent model-run check of publishing. `promote` gave the target a version that was yanked there.

**Cause.** The log counted the target's package as yanked already, through its unfixed library.

**Fix.** Under a replacement, `promote` also compares the yanked packages themselves. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/promote_ignores_yank_of_replaced_package.sh.
