# An ignored signal restarted a socket's timeout

Found by an independent model-run test of sandbox version 3, before its release. A `recv` of 4 s returned data that came after 6 s.

**Cause.** No argument holds a socket's timeout, so the repeated call had all of it.

**Fix.** The tracer keeps the deadline of every repeated call, and interrupts the call there. Not tried: lowering the socket's option, which its other users would see.

**Cost.** The tracer does not see the start of a call in an isolated build, or of `write`. Such a timeout still counts from the first signal, so it can last twice its duration. Version 2 failed with EINTR there, which is worse.

**Tests.** `repeated_socket_call_keeps_its_deadline`, and the script `sandbox/socket_timeout_restarts_in_full` in tests/system.
