# Colluders' votes on an open action stopped the log

Found by an independent model-run check of the core. One request with the 680 records of 40 colluders, for an action with 100 outputs, stopped appends for 10 to 14 s.

**Cause.** Every record made the state judge the action again, also one that counts for nothing. The judge walked the draw for each output and each distinct content.

**Fix.** A record that the judge would not see is not judged, unless the rules have changed since the previous one. The judge counts dissenters by subtraction, and walks only for a content whose dissenters fail the count clause. See [the decision](../../bounded-state-work.md).

**Cost.** None.

**Test:** tests/system/log/colluders_votes_on_open_action_stop_log.py, and `distinct_contents_of_colluders_add_no_walk` and `a_dispute_proof_follows_its_definition` in crates/hearth-verify/src/judge.rs.
