# A late Go ticker advanced the logical clock

**Found by.** CI, where sandbox/go_timers_advance_clock failed once.

**Symptom.** Two ticks of 200 ms took 1 s on the wall clock. On a starved CPU the script failed in 8 of 8 runs.

**Cause.** The runtime skips the ticks for which it is late, and the supervisor counted them.

**Fix.** A skipped tick counts only if the logical clock has passed it too. The tickers were then right in 8 of 8 starved runs.

**Cost.** None known.

**Test.** sandbox/go_timers_on_starved_cpu.

In one of those eight runs a write deadline of 200 ms counted as 100 ms, which [has its own fix](go_wait_lacks_delay_before_call.md).

## A timer that nothing receives

**Symptom.** A goroutine that was delayed for a whole period just before `Stop` gained that period, in one of six starved runs.

**Cause.** Before Go 1.23 the runtime sends to a timer's channel whether or not a goroutine waits, and the supervisor counted every send.

**Fix.** In version 4, a send without a waiting receiver counts only once the channel is empty again. The sender alone reads the time of the expiry, as the channel's value.
During the send an empty channel is ambiguous, so a breakpoint at the return of `time.sendTime` ends it, and other threads repeat their readings until then.
That still failed 3 of 12 starved runs: a second thread ran the next tick while the receiver was waiting for the first. So only one thread sends at a time.

From Go 1.23 only a receiver runs such a timer, but the runtime subtracts its real lateness from the value: with Go 1.24 a timer of 200 ms sent a time 300 ms before its start. The sender's reading now includes that lateness.

Rejected by argument: a breakpoint in the receive, which every channel shares; and a marker in the channel's buffer, which a direct hand-off to a late receiver leaves in place.

**Cost.** One more stop for each expiry and each `Stop`. While a value is buffered, every reading of the wall clock stops. Go before 1.17 keeps the old rule, because the result of the send is in no register.

**Test.** sandbox/go_timers_depend_on_load.
