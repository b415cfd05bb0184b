# The feed repeats a yank

Found by an independent model-run check of the dashboard in a browser.
One yank after three rebuilds gave four items.

**Cause.** Each change of the package had its own item for the yank.

**Fix.** The item's id names the advisory and no release, so later rebuilds do not repeat it either.

**Cost.** The ids of existing items for yanks change once.

**Test.** `feed_reports_one_yank_once_after_rebuilds` in crates/hearth/tests/client/dashboard_accuracy.rs.
