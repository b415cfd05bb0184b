# Another channel's publisher could move a channel

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** The publisher of `staging` took the public key of `stable`, which moved `stable` back to the domain of a
retired key.

**Cause.** Equal keys resume a suspended domain for all its channels, however long ago it was suspended.

**Fix.** Clients derive domains from amendments alone, so the derivation stays. The leader refuses an amendment that
moves a channel out of the domain of its latest release, unless half of that channel's keys signed.

**Cost.** If a publisher publishes between rotating the keys of two channels, the second channel needs `propose-domain`
first, and can then join the first.

**Test.** `crates/hearth-log/tests/replica/amendments.rs`: `another_publisher_cannot_move_a_channel_that_has_published`.
