# Go timers with one callback were lost

Found by an independent model-run test of the clock.

**Cause.** The supervisor kept a timer under the argument of its expiry function, which `AfterFunc` timers can share.

**Fix.** The breakpoint is now in the runtime's function that runs one timer, and reads its address, `when`, period and argument. A timer is kept under its address, or under its argument and `when` if it is not allocated yet. Two wrong guesses failed with Go 1.26: `when` follows one more word there than in 1.23, and `resetTimer` receives the enclosing `time.Timer`.

**Cost.** The runtime's own timers now stop once too.

**Test.** The script `sandbox/go_timers_with_one_callback_are_lost` and `sandbox/go_timers_advance_clock`.
