# Copies of one failing job filled a subscriber's window

**Found by.** An independent model-run check of the scheduler.

**Symptom.** After three pauses of its builder, a subscriber with one failing package built no other.

**Cause.** Each change of an offer scanned the attempted derivations again, and added a job that the window still had.

**Fix.** The window is a map.

**Tests.** The script, and `host_errors_of_some_duties_block_no_other_and_are_retried`.
