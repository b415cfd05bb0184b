# Overlapping patterns exceed the limit of a watch

Found by an independent model-run check of the dashboard in a browser.
Patterns that selected 300 packages were refused for exceeding 500.

**Cause.** The limit applied before duplicates were removed.

**Fix.** The selection is a map.

**Test.** `overlapping_patterns_count_each_package_once` in crates/hearth/tests/client/dashboard_accuracy.rs.
