# Ticks after a sleep took no logical time

**Found by.** An independent model-run test of the clients, as a regression of [the fix for late tickers](go_timers_depend_on_load.md).

**Symptom.** A sleep of 300 ms and then 300 ticks of 1 ms took 498 to 558 ms on the wall clock.

**Cause.** Ticks that the runtime skipped during the sleep never counted, so the ticker stayed behind the clock.

**Fix.** A ticker keeps the duration of such ticks, and counts it once the clock has passed them.

**Cost.** None known. Six builds gave 598 or 599 ms: the sleep and a tick expire together, and their order is a race.

**Test.** sandbox/go_ticks_after_sleep_change_wall_clock. CI does not require it, because unreceived ticks can exceed its upper bound under load.
