# One start with a wrong clock erased a volunteer's usage

**Found** by an independent model-run test.

**Cause.** Each count deleted the days that were 32 or more from the current one.

**Fix.** The file keeps up to 1,024 days, and only the sum depends on the clock.

**Cost.** What is sent while the clock is wrong by over a month counts for that other month.

**Test.** `a_wrong_clock_erases_no_usage`, and tests/system/mirror/wrong_clock_resets_monthly_usage.py.
