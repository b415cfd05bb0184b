# One yank made `promote` time out

Found by an independent model-run check of the core. With 60,000 packages and any yank, the report took 7 s of CPU, and `promote` exited 4.

**Cause.** It loaded both releases whole.

**Fix.** It starts at the yanked names, and follows the index of dependents only from yanked packages. See [the decision](../../bounded-state-work.md).

**Cost.** None. A release that is not the latest of its channel is still read whole.

**Test:** tests/system/log/one_yank_blocks_promotion.py, and `regressions_cost_no_more_than_the_yanked_and_unfinished_packages` in crates/hearth-api/tests/state_costs.rs.
