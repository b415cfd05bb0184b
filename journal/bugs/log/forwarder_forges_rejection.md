# A forwarding follower could forge a rejection

Found by reading the log client. A client that could not reach the leader believed the rejection that one follower relayed,
so that follower could make it drop a valid entry.

**Cause.** The attestation of a rejection shows only who leads, and the leader does not sign its results.

**Fix.** The client resubmits the rejected entries through the other replicas, and waits for a majority. Any receipt
replaces the rejection, and is attested. A signature of the leader would have needed a nonce and a change of two protocols.

**Cost.** Two more round trips for a forwarded append with a rejection, and the leader sees those entries once for each replica.
The forwarder can still misstate the reason for a true rejection.

**Test:** `a_forwarded_rejection_counts_only_if_a_majority_relays_it` in crates/hearth-log/tests/replica/attestations.rs.
