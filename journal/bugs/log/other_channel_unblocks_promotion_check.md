# Another channel's failure unblocked a promotion check

Found by an independent model-run check of the core. While a failure spread to 30,000 packages of an unrelated channel, every `blocked` package read as `waiting`, and `promote` delivered a replacement whose check was blocked.

**Cause.** A row may lag while any update is deferred, and the report took "may lag" for "waits". A check that lagged behind a failure on its own channel read as `waiting` too.

**Fix.** While updates are deferred, a report evaluates each blocked row, and each waiting promotion check, from the rows below it. See [the decision](../../signed-answers.md).

**Cost.** Such a report visits the unfinished derivations below those rows once. Other reports cost the same as before.

**Test:** tests/system/log/other_channel_unblocks_promotion_check.py, and `deferred_updates_hide_no_failure_below_a_promotion_check` in crates/hearth-api/tests/release_reports.rs.
