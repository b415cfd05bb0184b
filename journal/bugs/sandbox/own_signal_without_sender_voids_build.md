# A build's own timer or signal limit voided its run

Found by an independent model-run test of the clients and the sandbox. A POSIX timer with SIGKILL, and `raise` under an `RLIMIT_SIGPENDING` of 0, each counted as a signal from outside.

**Cause.** Timers were no known cause of a SIGKILL. At that limit, the kernel stores no sender.

**Fix.** The tracer records when each such timer can expire. A signal without a sender is the build's own if the process has lowered that limit.

**Cost.** An outside SIGKILL is missed once such a timer is due by the real clock, and from the start if its time is absolute. So is an outside `tgkill` at a lowered limit. In a root script, whose user id is 0, so is an outside `kill` by the builder's user at a lowered limit.

**Test.** The script `sandbox/own_signal_without_sender_voids_build`.
