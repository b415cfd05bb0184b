# A Go sleep took no logical time during I/O

Found by an independent model-run test of Go programs in the sandbox. `time.Sleep(3 * time.Second)` advanced the wall clock by 0 ms.

**Cause.** Pipe events ended every `epoll_pwait` before its timeout.

**Fix.** See sandbox/go_computation_advances_clock.md.

**Cost.** The same.

**Tests.** The scripts `sandbox/go_sleep_is_lost_during_io` and `sandbox/go_timers_advance_clock`.
