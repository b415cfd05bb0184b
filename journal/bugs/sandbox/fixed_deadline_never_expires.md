# A fixed deadline did not expire

Found by an independent model-run test of sandbox version 3, before its release. A loop around `pthread_cond_timedwait` with a deadline of 2 s was still waiting after 15 s.

**Cause.** The fix in sandbox/repeated_deadline_expires_early.md gives an equal deadline its whole duration again after each reading of the clock.

**Fix.** A loop that recomputes its deadline and one that keeps it make the same calls, so no rule can tell them apart. Undoing the earlier fix would bring back early timeouts. Each wait therefore keeps its whole duration, and the thread's clock moves to the deadline once the waits add up to it. The first loop then computes a new deadline, and the second times out. Only time spent waiting counts: the real time since the first wait would let computation move the clock.

**Cost.** The second loop can wait twice its duration. The first sees its clock advance after a number of iterations that depends on the machine; version 2 timed out there.

**Tests.** `fixed_deadline_expires_despite_wakeups_and_readings`, and the script `sandbox/fixed_deadline_never_expires` in tests/system.
