# Peers shared the clients' backlog

With 10,000 builders and a limit of 20,000 descriptors, five replicas held seven elections in 80 s without a fault. Each had about 11,800 connections, and accepted up to 7,700 a second.

**Cause, by reading.** Above 11,250 connections the listener closes each new one after its first response, and did so for peers too. An election sends the
clients to every replica, so the new leader's appends then each needed a connection from the clients' backlog.

**Fix.** The response to an authenticated peer keeps its connection open. A peer's first request still waits in that backlog.

**Test:** `peer_connections_stay_open_beyond_the_limit_of_persistent_connections` in crates/hearth-consensus/tests/group.rs. Without the fix, 1,000 calls opened 1,025
connections. The effect on those elections has not been measured.
