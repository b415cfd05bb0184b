# Wait fails after replica key rotation

Found by an independent model-run test of the core.
`status --wait` failed after the replicas' keys were rotated during it.

**Cause.** The status client kept its first charter.

**Fix.** An unknown signer is a failed attempt, and a failing call refreshes the charter.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `a_client_follows_replacements_and_stores_them` in crates/hearth-log/tests/replica/attestations.rs, and the script.
