# `audit` refused the variant of a later waiver

Found by an independent model-run test of the client. An install took the second waiver because no source had the
first variant, and `audit` then exited 3 under the same policy.

**Cause.** The audit compared the installed variant with that of the first waiver alone.

**Fix.** The audit excludes each waived variant that differs from the installed one and verifies again, as an install
does. So the verifier alone decides what is permitted. Each skipped waiver costs one more request for evidence.

**Test.** `audit_accepts_the_variant_of_any_waiver` in crates/hearth/tests/client/local_builds.rs.
