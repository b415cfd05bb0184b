# A promoted check had not compared the bases

Found by an independent model-run check of publishing. After the promotion of a third fix, clients refused the replaced packages.

**Cause.** A base was kept for its version string.

**Fix.** `promote` composes each base with the check. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/promoted_check_lacks_bases_of_target.sh.
