# Go's garbage collector advanced the clock

Found by an independent model-run test of Go programs in the sandbox. A program that allocated memory for 6 s wrote a file that was several seconds later.

**Cause.** Go's runtime serves all timers with one `epoll_pwait`, and the supervisor counted each one that expired. The background scavenger sleeps on such a timer. The calls show neither a timer's owner nor its duration, so no rule on them can work.

**Fix.** Version 3 finds the program's functions in its `pclntab`, and sets breakpoints in those that arm a timer (`time.Sleep`, `newTimer`, `startTimer`, `resetTimer`, `modTimer`, `runtime_pollSetDeadline`) and those that an expiry runs. The scheduler's own waits no longer count. A breakpoint replaces the `jbe` of the stack check, which is easy to emulate, and only after the prologue has been decoded. Disabling the scavenger was rejected: it changes the memory that a build uses, and leaves the two bugs of `time.Sleep`.

**Cost.** One stop for each timer that is armed or expires; not measured. Go before 1.18, or with an unknown prologue, keeps the old behavior. A background ticker still shows the machine's speed, as a timer does in any language.

**Tests.** The scripts `sandbox/go_computation_advances_clock` and `sandbox/go_timers_advance_clock`, with Go 1.19.8 and 1.26.3. The second printed 2211131111 for 2222242220 before the fix.
