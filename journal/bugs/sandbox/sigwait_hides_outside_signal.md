# `sigwait` hid an outside signal

Found by an independent model-run test of the known issues. A builder signed the output of a recipe's fallback path.

**Cause.** A signal that a call dequeues causes no ptrace stop.

**Fix.** The tracer reads the sender at the exit of `rt_sigtimedwait`, and supplies a buffer below the stack if the program has none. It does the same for a `read` of a `signalfd`.

**Cost.** A sealed process that creates a `signalfd`, and its descendants, stop at each `read`. `readv` of one is not examined.

**Tests.** The script `sandbox/sigwait_hides_outside_signal` in tests/system, and `blocked_outside_signal_voids_the_run_when_it_is_dequeued`.
