# A cache never reached its healthy upstream mirror

**Found** by an independent model-run test of the mirrors. With two hung mirrors of three, every install through the cache exited 4.

**Cause.** The cache waited 5 s for each in turn, and the client left after 8 s.

**Fix.** It also asks the next after 0.5 s of silence.

**Cost.** Duplicate requests to slow mirrors.

**Test.** `reaches_a_healthy_upstream_after_two_hung_ones_within_the_timeout_of_a_client`. The script is tests/system/mirror/cache_never_reaches_healthy_upstream.py.
