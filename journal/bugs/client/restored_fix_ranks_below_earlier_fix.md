# A restored fix ranked below an earlier one

Found by an independent model-run check of publishing. After a yank, a promotion and `yank --undo`, an upgrade moved to the earlier fix.

**Cause.** Clients tried the checks in the order of the trailer.

**Fix.** They prefer a channel's newer check. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/restored_fix_ranks_below_earlier_fix.sh.
