# A release at peak refuses installs

**Found** by an independent model-run check of a crowd of installs. With queues of 5 s, an install whose bundle preceded a release exited 4.

**Cause.** The request for the release that the log requires had the timeout of an optional one: 3 s, and no retry.

**Fix.** It has the timeouts of the first request. See [Slow sources](../../slow-sources.md).

**Cost.** If only a stalled source could have that release, the refusal takes 8 s instead of 3 s.

**Test.** tests/system/mirror/release_at_peak_refuses_installs.py, and in CI `a_release_that_the_log_requires_is_awaited_from_a_busy_source`.
