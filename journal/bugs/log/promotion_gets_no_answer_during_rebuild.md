# `promote` timed out during a large rebuild

Found by an independent model-run check of the core. With 39,000 unfinished packages the report took 5 s of CPU, and `promote` exited 4 instead of 3.

**Cause.** It walked the baseline's trie twice for each unfinished package, and read the unfinished packages twice.

**Fix.** It reads them once, and one row of the index of members for each. See [the decision](../../bounded-state-work.md).

**Cost.** None.

**Test:** tests/system/log/promotion_gets_no_answer_during_rebuild.py, and `regressions_cost_no_more_than_the_yanked_and_unfinished_packages` in crates/hearth-api/tests/state_costs.rs.
