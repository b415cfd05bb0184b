# `upgrade` changed a package that it skipped

**Found by.** An independent model-run test of the client.

**Symptom.** After a changed waiver, a package that was no longer published got another variant of its library.

**Cause.** A variant was replaceable in every requested root, including those that the upgrade skipped, earlier or
later.

**Fix.** If the closure of a skipped root has changed after all queries, the transaction starts again and keeps the
variants of that root.

**Cost.** The other users of that variant are skipped too, until the package can move or is removed. That upgrade
repeats its queries.

**Test.** `skipped_package_keeps_its_variant_after_a_changed_waiver` in crates/hearth/tests/client/variants.rs.
