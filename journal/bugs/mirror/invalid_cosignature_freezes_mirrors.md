# An invalid cosignature freezes the mirrors

Found by an independent model-run test of the core. One follower flipped a bit of a cosignature, and every mirror stayed with it.

**Cause.** The round checked only the log signatures. The writer then refused the checkpoint, which counted as local damage and kept
the preferred replica.

**Fix.** The round checks the cosignatures too. Every failed round changes the replica, and
[no preference lasts over 5 s](../log/streaming_follower_stops_network.md).

**Cost.** One more signature check for each replica and head.

**Test.** `a_mirror_leaves_a_replica_that_corrupts_a_cosignature` in crates/hearth-evidence/tests/evidence/follower.rs, and the script.
