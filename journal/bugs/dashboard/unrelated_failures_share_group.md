# Unrelated failures share a group

Found by an independent model-run check of the dashboard in a browser.
"libssl not found" in libssl was grouped with "zlib not found" in zlib, and not with the same line in wget. Exit codes 3 and 137 formed one group. `hearth disputes` did the same.

**Cause.** The key dropped every number, and always the package's own name.

**Fix.** It keeps a code, status or signal. It keeps the name if another package reports the same line, so the keys are computed for a release's failures together, and no longer stored.

**Cost.** The page of failures normalizes each line at each view.

**Test.** `failures_are_grouped_by_the_missing_library_and_the_exit_code` in crates/hearth/tests/client/dashboard_accuracy.rs.
