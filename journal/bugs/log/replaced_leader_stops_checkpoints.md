# log/replaced_leader_stops_checkpoints

Found by an independent model-run test of the log. A replaced leader made no checkpoint until its successor had joined.

**Cause.** It stayed in office outside the charter.

**Fix.** It hands over at once, and fails `/health`.

**Cost:** none.

**Test:** `a_replaced_leader_hands_over_before_its_successor_joins` in crates/hearth-consensus/tests/group.rs.
