# A failure counts as new after an abandoned build

Found by an independent model-run check of the dashboard in a browser.
A package that failed, was abandoned and failed again counted as newly failed.

**Cause.** The comparison took `abandoned` for a result.

**Fix.** It uses the last result in the package's history.

**Test.** `failure_after_an_abandoned_build_is_not_new` in crates/hearth/tests/client/dashboard_accuracy.rs.
