# New leader stalls builders

Found by an independent model-run test of the core.
With a newly added replica as the leader, records waited 30 s.

**Cause.** A builder refreshed its charter only after an append had timed out.

**Fix.** A call that takes over 1 s refreshes the charter, and restarts when the replicas change.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `a_client_follows_replacements_and_stores_them` in crates/hearth-log/tests/replica/attestations.rs, and the script.
