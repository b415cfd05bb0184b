# An expired socket timeout took no logical time

Found by an independent model-run test of the sandbox. A loop around `recv` never reached its deadline.

**Cause.** No socket call counted as a wait.

**Fix.** In version 3 a process that sets such a timeout gets a further seccomp filter, which traps its reads, receives and sends. Trapping `read` everywhere would slow every build. `write` and `connect` are not covered.

**Cost.** Every read of such a process and its children stops.

**Tests.** `socket_timeout_advances_the_clock`, and the script `sandbox/socket_timeout_stops_clock` in tests/system.
