# A later fix brought back a withdrawn library

Found by an independent model-run check of publishing. A new version of one library escaped the yank of a check with two.

**Cause.** A yank covers only checks with all of its library versions.

**Fix.** `publish` subtracts the libraries of listed checks without a yank, and refuses a check with all the others. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/later_fix_revives_withdrawn_library.sh, and `a_later_fix_does_not_bring_back_a_withdrawn_library` in crates/hearth/tests/client/replacements.rs.
