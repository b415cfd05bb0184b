# log/opposite_one_way_cuts_stop_log

Found by an independent model-run test of the core. The leader reached two followers, and only the other two reached it, so no majority was current.

**Cause.** The two directions were counted over different majorities. A follower was also healthy with a read index alone.

**Fix.** The report of [log/lost_responses_keep_leader](lost_responses_keep_leader.md) covers both directions. A follower that the leader
cannot dial counts toward the majority that can elect a successor if it has just asked for a read index. A follower without appends fails `/health`.
[log/replaced_voter_keeps_leadership](replaced_voter_keeps_leadership.md) later replaced that count.

**Test:** the script, and `a_follower_that_gets_no_appends_reports_it` in crates/hearth-consensus/tests/group.rs.
