# A named publication passed a failed check

Found by an independent model-run check of histories. Publishing one unrelated package from another directory replaced a check that its template had failed with one that passed.

**Cause.** The template came only from the local directory.

**Fix.** The published check is kept, and a publication that needs a new one without its template is refused. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/named_publish_drops_template_of_check.py, and `a_named_publication_keeps_the_template_of_the_check_or_fails` in crates/hearth/tests/client/replacements.rs.
