# An ignored signal interrupted `connect`

Found by an independent model-run test of sandbox version 3, before its release. With `SO_SNDTIMEO` it failed with EINTR.

**Cause.** The table of socket calls omitted it.

**Fix.** It is repeated like the others, and expires with EAGAIN on a Unix socket and EINPROGRESS on any other.

**Cost.** `connect` stops in a process that has set a socket timeout.

**Tests.** `ignored_signal_does_not_interrupt_connect`, and the script `sandbox/ignored_signal_interrupts_connect` in tests/system.
