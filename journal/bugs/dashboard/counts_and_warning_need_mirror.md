# The counts and a warning depend on a mirror

Found by an independent model-run check of the dashboard in a browser.
With every mirror down, a count of 351 opened 348 rows, and the warning on offline operators vanished.

**Cause.** Only a mirror counted the yanked packages, while the rows used the dashboard's own state. A scheduler without a mirror fails `/health`, and was then not asked who is online.

**Fix.** Without a mirror's report the dashboard counts the yanked packages itself. It asks for a node's status whatever its health.

**Cost.** Without a mirror's report, a channel with yanks costs a pass over its packages.

**Test.** `counts_and_warnings_hold_while_every_mirror_is_down` in crates/hearth/tests/client/dashboard_accuracy.rs.
