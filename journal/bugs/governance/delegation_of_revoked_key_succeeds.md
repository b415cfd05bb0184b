# Delegating a revoked key reported success

**Found by.** An independent model-run test of the core, and another of the operator's tools
(`governance/revoked_key_delegation_reports_success`).

**Symptom.** `operator delegate` printed "Delegated" and exited 0, and the key stayed revoked.

**Cause.** The submission equals the first delegation, so it was a duplicate before the revocation was looked at.

**Fix.** Only the registry detects a repeated delegation. Neither result appends a leaf, so old logs replay.

**Cost.** None.

**Test.** `a_repeated_delegation_of_a_revoked_key_is_refused` in `crates/hearth-log/tests/replica/state_machine.rs`.
