# A clock correction froze apt's lists

Found by an independent model-run test of publishing and Debian. `apt update` exited 0 and kept the old index.

**Cause.** `Release` had the local time, and apt discards one that is older than its copy.

**Fix.** The method stores the date and never lowers it. That alone made apt refuse the file as not valid yet, so the source also
has `check-date=no`.

**Test.** tests/bugs/publisher/clock_correction_freezes_apt_lists.sh (required in CI).
