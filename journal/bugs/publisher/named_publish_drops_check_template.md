# A named publication failed a passed check

Found by an independent model-run check of publishing. Publishing one unrelated package from another directory gave the check a root without its tools.

**Cause.** The template came only from the local directory.

**Fix.** The published check is kept. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/named_publish_drops_check_template.sh, and `a_named_publication_keeps_the_template_of_the_check_or_fails` in crates/hearth/tests/client/replacements.rs.
