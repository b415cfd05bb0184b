# Duplicates of records on large actions stopped the log

Found by an independent model-run check of the core. After 20 of 200 operators had appended their extra records to three actions with 200 outputs, one request of duplicates stopped appends for 10 to 14 s.

**Cause.** An action is one row with every distinct outcome. Three such rows evicted each other, so each record decoded 9 MB under the write lock. Each new record also rewrote its row.

**Fix.** Each record is charged the size of its row. A request that exceeds its budget continues in exclusive rounds, of which one runs at a time. A large row is written at its eviction, not at each change. See [the decision](../../bounded-state-work.md).

**Cost.** Records for an action whose row exceeds 256 KiB take at least one commit for each action, in one queue.

**Test:** tests/system/log/colluders_records_stop_log.py, `a_round_has_one_large_action_at_most_and_a_shared_round_has_none` in crates/hearth-log/tests/replica/limits.rs, and `a_record_does_not_rewrite_a_large_row` in crates/hearth-api/tests/state_costs.rs.
