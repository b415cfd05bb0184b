# One replica could change the signer of a release

Found by an independent model-run check of the core. A proxy before one follower signed the latest release again with a key of no role. `publish` took that for a replaced key, skipped the guard of a fix, and published the unfixed library.

**Cause.** `Claim::Heads` covers only the body of each release.

**Fix.** A majority also attests that each signed release is the submission at its index. See [the decision](../../signed-answers.md).

**Cost.** One more attestation at each replica for a read of the heads, in the same round trip.

**Test:** tests/system/log/follower_forges_release_signer.py, and `a_proxy_with_the_key_of_one_replica_changes_no_answer` in crates/hearth-log/tests/replica/proxies.rs.
