# log/one_publisher_fills_source_space

Found by an independent model-run test of the log, as the remainder of log/large_source_stops_all_replicas. One publisher's sources used all
the space above the reserve, and no other publisher could add one.

**Cause.** Uploads were charged to nobody.

**Fix.** The channels share half of the reserve equally. An upload that does not fit above the reserve is charged to a channel of its signer, in a file
that survives restarts. A quota on the whole disk was rejected: it would refuse what a sole large publisher can store today, and a copy between replicas has no known owner.

**Cost.** The log is sure of only half the reserve, 512 MiB. A channel is sure of only its share of the other half; beyond it the operator must add space.

**Test:** the script.
