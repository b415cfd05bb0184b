# A proxy or the leader could forge a rejection

Found by an independent model-run check of the core. A proxy replaced the receipts by a rejection, and `publish` exited 3 although the log held the release.

**Cause.** A rejection counted once a majority named its sender as the leader, and nothing tied it to that replica or to the rules.

**Fix.** Each replica screens the rejected submission itself, and a majority must refuse it too. See [the decision](../../signed-answers.md).

**Cost.** One more round trip for an append with a rejection, which carries the rejected submissions to every replica.

**Test:** tests/system/log/proxy_forges_rejection.py, and `a_proxy_with_the_key_of_one_replica_changes_no_answer` in crates/hearth-log/tests/replica/proxies.rs.
