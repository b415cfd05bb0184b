# A Go deadline lacked the real time before its call

**Found by.** sandbox/go_timers_advance_clock on a starved CPU.

**Symptom.** A write deadline of 200 ms advanced the wall clock by 100 ms.

**Cause.** The runtime receives only the real time that remains until an I/O deadline. A timer's duration was inferred from the thread's
latest monotonic reading, which is another one if the goroutine was preempted.

**Fix.** Breakpoints in `NewTimer`, `AfterFunc` and both `Reset` methods read the program's own duration. One in `setDeadlineImpl` reads the
deadline's wall clock part, which is a logical time. Go 1.13, 1.16, 1.19, 1.22, 1.23 and 1.26 were run.

**Cost.** Arming a timer or a deadline takes two stops instead of one.

**Test.** sandbox/go_wait_lacks_delay_before_call. Before the fix its deadlines of 300 ms took 2 and 0 tenths of a second, and one of two runs had a short timer.

**Open.** A duration that the program itself takes from the monotonic clock, as `time.Until` and `context.WithDeadline` do, still lacks real time.
sandbox/go_context_deadline_lacks_delay is the expected failure. No fix was attempted.
