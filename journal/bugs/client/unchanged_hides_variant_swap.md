# upgrade said "Unchanged" while it replaced a variant

Found by an independent model-run test of the client. An upgrade replaced a local build by an operator's variant, and
reported no change.

**Cause.** The report compared closure ids, which all variants of a local output share.

**Fix.** It also compares the output of each package in the closure.

**Test.** `another_variant_in_the_closure_is_reported_as_a_change` in crates/hearth/tests/client/local_builds.rs.
A profile now keeps its local build when a waiver is added, so the script checks that direction and then the reverse,
which must replace the bytes.
