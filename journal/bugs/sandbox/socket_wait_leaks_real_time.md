# An interrupted socket call put real time into the clock

Found by an independent model-run test of sandbox version 3, before its release. Four builds printed four dates.

**Cause.** Every interruption of a wait added its real duration, also one that the program never saw.

**Fix.** That time counts only when the signal is not ignored, and never for a socket call. A call that the kernel restarts continues its first wait.

**Cost.** A socket call that a handler interrupts takes no logical time, as in version 2.

**Tests.** `repeated_wait_adds_no_real_time_to_the_clock`, and the script `sandbox/socket_wait_leaks_real_time` in tests/system.
