# A fallback undid the fix of another library

Found by an independent model-run check of publishing. After a yank, a source's fallback applied to a base with a library that the target had fixed.

**Cause.** Only the check in the trailer was tested against the fixes in force.

**Fix.** Each new fallback is tested too. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/fallback_drops_fix_of_other_library.sh.
