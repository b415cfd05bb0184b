# log/lost_responses_keep_leader

Found by an independent model-run test of the core. A leader whose responses were all dropped kept its role.

**Cause.** It counted the requests that arrived, which shows only one direction of one connection.

**Fix.** With each request for a read index, a follower reports whether it got the previous one and receives the leader's appends. The leader hands
over unless a majority has reported both within 5 s.

**Cost.** The peer protocol changes.

**Test:** the script, and `a_leader_whose_responses_are_lost_hands_over` in crates/hearth-consensus/tests/group.rs.
