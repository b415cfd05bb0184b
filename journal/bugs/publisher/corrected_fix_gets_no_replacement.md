# A corrected fix got no check

Found by an independent model-run check of publishing. After a fix that did not compile, the corrected one replaced nothing.

**Cause.** A release of failed and blocked packages counted as rebuilt.

**Fix.** A base stays while the release has a failure that it lacks. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/corrected_fix_gets_no_replacement.sh, and `a_base_stays_while_its_successor_has_a_new_failure` in crates/hearth/tests/client/replacements.rs.
