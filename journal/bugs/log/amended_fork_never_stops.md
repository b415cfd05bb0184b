# log/amended_fork_never_stops

Found by an independent model-run test of the log. Redeployed founders logged an amendment before replicas 4 and 5 reached
them, and kept serving their second log after that contact.

**Cause.** Within one epoch, `check_summary` acted only if the peer's amendments extended the replica's own.

**Fix.** A conflicting, verified chain of the same epoch also stops the replica, if its charter lists both the signer and the
replica, and no charter of the replica has listed the signer. Stopping on every conflict was rejected: it would mark the later
replicas, which hold the only copy of the log, as forked, and a removed replica could stop the log with an uncommitted proposal.

**Cost.** A summary does not prove a commit. The holder of a key that a fully signed but never committed amendment adds could
already stop the replicas with a false summary until the next amendment. It now can after that amendment too.

That cost and one remainder were fixed later: [log/uncommitted_amendment_stops_log](uncommitted_amendment_stops_log.md) and
[log/removed_founders_continue_fork](removed_founders_continue_fork.md).

**Test:** the script.
