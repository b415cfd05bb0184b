# A loop with `usleep(1)` did not reach its deadline

Found by an independent model-run test of the sandbox. A loop of 2 s still ran after 60 s.

**Cause.** Every sleep reset the stall detector.

**Fix.** In version 3, waits below 1 ms reset it only once they add up to a second. A ratio to real time would let the host's speed into dates.

**Cost.** Such a loop sees the real rate after 30 s.

**Tests.** `only_version_2_lets_a_short_sleep_hide_a_stall`, and the script `sandbox/deadline_loop_hangs` in tests/system.
