# A promotion dropped the base of a failed rebuild

Found by an independent model-run check of publishing. An unrelated promotion made a package uninstallable whose rebuild had failed.

**Cause.** A release with failures counted as rebuilt.

**Fix.** `publish` and `promote` share `is_rebuilt`. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/promote_drops_replacement_of_failed_rebuild.sh, and `a_base_stays_while_its_successor_has_a_new_failure` in crates/hearth/tests/client/replacements.rs.
