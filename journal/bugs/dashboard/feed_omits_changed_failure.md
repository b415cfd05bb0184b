# The feed omits a changed failure

Found by an independent model-run check of the dashboard in a browser.
A version that failed again with another error gave no item.

**Cause.** Two results counted as equal if their version and status were.

**Fix.** Their normalized error lines are compared too, once both are known.

**Test.** `feed_reports_a_changed_error_and_no_repeated_one` in crates/hearth/tests/client/dashboard_accuracy.rs.
