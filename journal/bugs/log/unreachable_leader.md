# log/unreachable_leader

Found by an independent model-run test of client histories. A leader whose port was closed kept the leadership, and
nothing was served.

**Cause.** Heartbeats travel on connections that the leader dials.

**Fix.** A leader that no majority has dialed for 5 s hands over, and does not campaign for 10 s. The script saw service
again after 7 s.

**Cost:** none.

**Test:** `a_leader_that_its_peers_cannot_dial_hands_over` in crates/hearth-consensus/tests/group.rs.
