# All replicas replaced

Found by an independent model-run test of the log.
After all five founding replicas were replaced, commands exited 4.

**Cause.** Commands built their log client from the genesis charter.

**Fix.** They start from the stored charter, store each later one, and ask replicas, schedulers and mirrors for amendments.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `a_client_follows_replacements_and_stores_them` in crates/hearth-log/tests/replica/attestations.rs, and the script.
