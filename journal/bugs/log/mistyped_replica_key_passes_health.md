# A mistyped replica key passes the health check

Found by an independent model-run test. A replica that was added with a wrong cosigner key was healthy, but never counted.

**Cause.** A replica compared only its main key with the charter.

**Fix.** It fails `/health`, and `/v1/status` gives the right keys. An amendment can correct them, and the replica [does not
count](../governance/wrong_replica_keys_stop_network.md) toward the majority that a later change needs. It keeps voting, so that the
correction can be committed. The amendment is not refused, because a new replica need not be running yet.

**Cost.** None.

**Test.** `a_replica_with_a_mistyped_key_is_unhealthy_until_that_is_corrected` in crates/hearth-log/tests/replica/amendments.rs,
and the script.
