# The comparison of releases hid new disputes

- **Found by:** an independent model-run test of the dashboard in a browser.
- **Symptom:** It said "No new failure, dispute or blocked package" for a dispute in `doc`, one that `serial` settled, one in a package that already needed a local build, and one after a failure.
- **Cause:** It compared only statuses.
- **Fix:** It also compares the actions' disputes and local outputs, which reads the action of each changed package.
- **Test:** `comparison_lists_disputes_that_leave_the_status_unchanged` in `crates/hearth/tests/client/dashboard.rs`, for the first three cases.
