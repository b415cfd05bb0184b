# An old source hid a revocation

Found by an independent model-run test of the client. `export` stated `isRevoked: false` from an old first source,
without a warning.

**Cause.** A confirmation lists no revocations, so old evidence counted as confirmed.

**Fix.** A detailed query asks the other sources unless its checkpoint is current or covers the confirmed log. If none
is current, the command warns and gives the old answer. A source that omits a revocation under a current checkpoint is
detected only by `audit`.

**Test.** `stale_source_hides_no_revocation_from_a_detailed_query` in
crates/hearth-evidence/tests/evidence/confirmation.rs.
