# A late Go ticker advanced the logical clock

**Found by.** CI, where sandbox/go_timers_advance_clock failed once.

**Symptom.** Two ticks of 200 ms took 1 s on the wall clock. On a starved CPU the script failed in 8 of 8 runs.

**Cause.** The runtime skips the ticks for which it is late, and the supervisor counted them.

**Fix.** A skipped tick counts only if the logical clock has passed it too. The tickers were then right in 8 of 8 starved runs.

**Cost.** None known.

**Test.** sandbox/go_timers_on_starved_cpu.

In one of those eight runs a write deadline of 200 ms counted as 100 ms, which [has its own fix](go_wait_lacks_delay_before_call.md).

**Open.** A timer or tick counts when it expires, even if the program stops it without receiving it. A goroutine that is delayed for a whole
period just before `Stop` therefore gains that period. sandbox/go_timers_depend_on_load showed that rarely on a starved CPU, and now computes before `Stop`.
Undoing the expiry at `Stop` was rejected by argument and not built: the callback has already read the wall clock for the channel's value, and `Stop`
does not wait for the callback, so an empty channel does not show whether the value was received.
