# An upgrade undid a rebuilt fix

Found by an independent model-run check of suspected wrong answers. After the upgrade to the rebuild, an old checkout brought the unfixed library back.

**Cause.** The profile forgot the replacement.

**Fix.** A root keeps its earlier replacements. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/upgrade_unfixes_rebuilt_closure.sh, and `a_fix_outlasts_its_rebuild_in_a_profile_and_a_new_checkout` in crates/hearth/tests/client/replacements.rs.
