# A proxy could hide dissent from `audit`

Found by an independent model-run check of the core. A proxy without a key emptied each response to `/v1/records`, and `audit` of a contested package exited 0.

**Cause.** The responses had no signature and no nonce, and the client counted a majority by URL.

**Fix.** Each replica signs its response with the query and the client's nonce. See [the decision](../../signed-answers.md).

**Cost.** One signature for each response.

**Test:** tests/system/log/proxy_hides_dissent_from_audit.py, and `a_proxy_with_the_key_of_one_replica_changes_no_answer` in crates/hearth-log/tests/replica/proxies.rs.
