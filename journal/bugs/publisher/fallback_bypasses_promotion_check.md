# A refused fix reached clients as a fallback

Found by an independent model-run check of publishing. `promote` refused a fix whose promotion check failed, and later listed it as a fallback of the corrected one.

**Cause.** Fallbacks needed only an accepted check.

**Fix.** A check that the target does not list needs the promotion checks of its own release, as a fallback and in the trailer. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/fallback_bypasses_promotion_check.sh, and `a_fix_whose_promotion_check_failed_is_not_promoted_after_a_later_yank` in crates/hearth/tests/client/replacements.rs.
