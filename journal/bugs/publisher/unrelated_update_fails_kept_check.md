# An unrelated update failed the kept check

Found by an independent model-run check of publishing. The kept check tested an earlier build with a newer dependency than clients give it.

**Cause.** The check was reused whatever its mounted inputs.

**Fix.** A check with tests is generated again if one has changed. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/unrelated_update_fails_kept_check.sh.
