# Builder forgets charter

Found by an independent model-run test of the operator's tools.
A builder that restarted after all replicas were replaced logged no record again.

**Cause.** It kept the charter in memory, and asked only replicas for it.

**Fix.** It stores the amendments, and asks schedulers and mirrors too. `add-builder` stores them for a new one.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `a_client_follows_replacements_and_stores_them` in crates/hearth-log/tests/replica/attestations.rs, and the script.
