# A replica's key could get a second id

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** After `replica replace` with the saved key, the replica kept its old id and never became a voter.

**Cause.** The leader checked that an id is new, but not that its key is.

**Fix.** The leader refuses a key that any charter has held under another id, and names the two alternatives.

**Cost.** None.

**Test.** `crates/hearth-log/tests/replica/amendments.rs`: `a_replica_key_gets_no_second_id`.
