# A new checkout lost a locked fix

Found by an independent model-run check of publishing. `sync --update` moved a lock back to the unfixed library.

**Cause.** It compared only with the empty profile.

**Fix.** It also resolves the lock's own release. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/client/sync_update_in_new_checkout_loses_fix.sh, and `a_fix_outlasts_its_rebuild_in_a_profile_and_a_new_checkout` in crates/hearth/tests/client/replacements.rs.
