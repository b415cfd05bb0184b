# A cache that always answers 429 delays every run

**Found** by an independent model-run check of the fixes in [Slow sources](../../slow-sources.md). With one such cache and mirrors that took 0.6 s, each run with a download waited 24 s.

**Cause.** A cache was checked only if the mirror then delivered within 0.5 s. And a builder that had just started used the mirrors before it had the list, so its wait followed the others'.

**Fix.** A cache that defers a blob for the whole wait is checked however slow the mirror is. Downloads wait up to 2 s for an offered first list. See [Overload of the caches](../../cache-overload.md).

**Cost.** Each builder still waits 24 s once. An honest cache that is congested for that long, and for the 2 s of the check, is skipped until it passes a probe.

**Test.** tests/system/mirror/refusing_cache_delays_every_run.py, and in CI `a_cache_that_defers_the_whole_wait_is_checked_behind_a_slow_mirror` and `a_first_download_waits_for_an_offered_list`.
