# A clock correction froze apt's lists

Found by an independent model-run test of publishing and Debian. `apt update` exited 0 and kept the old index.

**Cause.** `Release` had the local time, and apt discards one that is older than its copy.

**Fix.** The date is never before that of apt's copy. That alone made apt refuse the file as not valid yet, so the source also
has `check-date=no`.

The first fix stored the last date in `HOME`. An independent model-run review found that a source without `check-date=no` then failed
even after apt's lists were deleted. So the method reads the date from the copy itself.

**Test.** tests/system/debian/clock_correction_freezes_apt_lists.sh (required in CI),
`release_date_stays_in_the_future_only_while_apt_has_such_a_copy`.
