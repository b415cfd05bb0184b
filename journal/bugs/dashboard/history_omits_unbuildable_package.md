# The history and the feed omit an unbuildable package

Found by an independent model-run check of the dashboard in a browser.
It showed as `building`, and gave no item.

**Cause.** Only the planner knows that status, and neither page asked it.

**Fix.** Both use the planner's report on the latest release.

**Test.** `history_and_feed_report_an_unbuildable_package` in crates/hearth/tests/client/dashboard_accuracy.rs.
