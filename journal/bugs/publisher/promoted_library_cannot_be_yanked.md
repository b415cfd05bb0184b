# A promoted library could not be yanked

Found by an independent model-run check of publishing. `yank` refused the version that the channel gave its users.

**Cause.** It followed the trailer only for the check itself.

**Fix.** It accepts each package of a listed check's build graph. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/promoted_library_cannot_be_yanked.sh.
