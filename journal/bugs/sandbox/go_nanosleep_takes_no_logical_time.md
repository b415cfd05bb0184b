# `syscall.Nanosleep` took no logical time

Found by an independent model-run test of the clock.

**Cause.** Every `nanosleep` of a Go process was attributed to its scheduler.

**Fix.** Only one whose duration is at the top of the stack is. `runtime.usleep` puts it there, while the function that makes the program's calls has its return address there.

**Cost.** Two stops for each such sleep, as in any other program.

**Test.** The script `sandbox/go_nanosleep_takes_no_logical_time`.
