# audit missed the revoked key of a waived variant

Found by an independent model-run test of the client. `audit` said "no revoked key" although the only key behind the
installed bytes was revoked.

**Cause.** It skipped every output that is bound as local, including waived ones.

**Fix.** It reports a revoked key among the records of the waived operator for that variant.

**Test.** `audit_reports_the_revoked_key_of_a_waived_variant` in crates/hearth/tests/client/inspect.rs.
