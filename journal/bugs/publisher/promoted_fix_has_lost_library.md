# A lost library was promoted

Found by an independent model-run check of publishing. `promote` named a check whose library no node had, and installs hung.

**Cause.** The mirrors were asked only if the log found no regression.

**Fix.** A mirror must serve each library. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/promoted_fix_has_lost_library.sh.
