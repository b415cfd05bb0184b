# `upgrade` skipped the dependents of another output

Found by an independent model-run test of the client. A missing consent for `lib:doc` held back every dependent of
`lib`.

**Cause.** Failures spread by package name.

**Fix.** They spread from the outputs that the error concerns.

**Test.** `upgrade_moves_the_dependents_of_an_accepted_sibling` in crates/hearth/tests/client/variants.rs.
