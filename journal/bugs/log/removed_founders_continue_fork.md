# log/removed_founders_continue_fork

A remainder of [log/amended_fork_never_stops](amended_fork_never_stops.md), found by reading, and reproduced on real processes.
Two redeployed founders that the log had replaced kept serving a second log.

**Causes.** Summaries went only to current members, so nobody contacted those founders. And a conflicting chain counted only if its last
charter listed the receiver.

**Fix.** Every 5 s a replica sends its summary to each URL that only an earlier charter lists. A conflicting chain counts if any of its charters
has listed the receiver. A removed replica with its original disk passes no read barrier, so it is not marked.

**Cost.** Retired URLs get one request from each replica every 5 s, for good. It holds only public data.

**Test:** the script.
