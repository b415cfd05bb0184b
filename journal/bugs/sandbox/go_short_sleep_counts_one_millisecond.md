# Each short Go sleep counted as 1 ms

Found by an independent model-run test of the clock.

**Cause.** Every duration was rounded up, because one that is computed from a deadline lacks some real time.

**Fix.** A duration of up to 0.5 ms counts exactly, so rounding at most doubles one.

**Cost.** A computed duration that is this short puts real microseconds into the process's own clock.

**Test.** The script `sandbox/go_short_sleep_counts_one_millisecond`.
