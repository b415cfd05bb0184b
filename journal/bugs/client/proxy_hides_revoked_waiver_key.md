# A proxy could hide the revocation of a waived key

Found by an independent model-run check of suspected wrong answers. A proxy emptied each response to `/v1/revoked-keys`, and `install` took the revoked key's variant from an old source.

**Cause.** The responses had no signature, and a failed query gave only a warning.

**Fix.** Each replica signs its response. If the log has confirmed the release and then gives no answer for the key, no waiver holds. See [the decision](../../signed-answers.md).

**Cost.** That case exits 4. An install that reaches no replica still succeeds, with its warning. The query moved to the queue of confirmations, so that a flood of other queries does not fail it.

**Test:** tests/system/client/proxy_hides_revoked_waiver_key.py, and `a_proxy_with_the_key_of_one_replica_changes_no_answer` in crates/hearth-log/tests/replica/proxies.rs.
