# Replica url serves other network

Found by an independent model-run test of other systems' bug reports.
Another network at one replica's URL crashed the schedulers and froze the mirrors.

**Cause.** No request named its network, and a mirror kept leaves whose checkpoint it had refused.

**Fix.** Replicas refuse another network's requests. A mirror checks the signatures first, and returns to its last head after any failure to publish.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `a_replica_of_another_network_serves_no_leaves` in crates/hearth-log/tests/replica/attestations.rs, and the script.
