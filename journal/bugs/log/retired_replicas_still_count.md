# Retired replicas still count

Found by an independent model-run test of the operator's tools.
Two retired replicas took a `publish`, showed an old charter and gave `audit --log` a false fork.

**Cause.** Commands built their log client from the genesis charter.

**Fix.** They start from the stored charter, store each later one, and ask replicas, schedulers and mirrors for amendments. A chain that lacks the stored charter is refused.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `a_client_follows_replacements_and_stores_them` in crates/hearth-log/tests/replica/attestations.rs, and the script.
