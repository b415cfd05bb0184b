# A release inherits the duration of an earlier one

Found by an independent model-run check of the dashboard in a browser.
A quick release showed the time since an earlier one that an unbuildable package had kept open.

**Cause.** Overlapping releases shared one timeline.

**Fix.** Each release starts its own.

**Test.** `a_release_has_its_own_duration_while_an_earlier_one_is_open` in crates/hearth-dashboard/src/timeline.rs.
