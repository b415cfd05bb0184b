# log/partial_partition_refuses_sources

Found by an independent model-run test of the known bugs. `publish` failed while the leader was cut from the publisher and two followers.

**Cause.** The publisher uploaded to one majority, and the leader counted the copies in another. Fixing only that was not enough: every answer
needs a majority's attestations, and only two of the replicas that the publisher reached were current.

**Fix.** Two majorities share a replica. If some replicas do not answer, the leader copies the blobs from that one, and the followers
that it reaches copy them from the leader. It then counts again. A client that gets no attestation from the leader for 0.5 s also asks for it through a
follower, which cannot forge it.

**Cost.** Such an append takes 3 s for the timeout, plus the copies. It is refused if they take more than 30 s; the background repair then makes them.

**Test:** the script.
