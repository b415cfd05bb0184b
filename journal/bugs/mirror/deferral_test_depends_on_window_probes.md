# The test of deferrals depended on TCP's window probes

Found by CI.
`only_many_addresses_near_the_peak_rate_defer_and_only_a_deferrable_request` saw no deferral. On four busy cores it failed in 78 of 200 runs.

**Cause.** The test was wrong. Its clock is paused, but its readers took only what their receive windows held: 2 KiB each, and more at a window probe, which the kernel sends in real time. With equal bytes in each round, the falling rate of the third made the limit probe upward, as designed. So the test passed only if a window probe fell into that round.

**Fix.** Each reader takes 96 KiB before it stops, and two rounds have rates that no probe can move across a threshold. The cases and their expected statuses are unchanged.

**Test.** The same test: 300 of 300 runs pass on four busy cores, and 100 of 100 otherwise.
