# `export` and `why` omitted a revocation that no source had

Found by reading the code. `isRevoked` was false for a revoked key.

**Cause.** A confirmation lists no revocations.

**Fix.** If the log answers, the client asks it about the keys of waived and inspected packages, and verifies again with
those that it reports. As in `audit`, that answer is one replica's. A false report can only cancel a waiver or add a
warning.

**Cost.** One more request to the log for such a query.

**Test.** `revocation_that_only_the_log_has_is_shown` in crates/hearth/tests/client/inspect.rs.
