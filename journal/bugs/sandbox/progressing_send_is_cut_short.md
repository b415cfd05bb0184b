# A send that made progress was cut short

Found by an independent model-run test of the sandbox. After an ignored signal, a `send` of 4 MiB returned about half.

**Cause.** The tracer gave the repeated call one deadline. A Unix socket applies `SO_SNDTIMEO` to each wait for buffer space.

**Fix.** Progress renews that deadline, and the kernel's own timeout ends a call that has sent data. The tracer now also continues `sendmsg`, `sendfile` to a socket and a receive with `MSG_WAITALL`.

**Cost.** Such a timeout can expire late. Still open: a sealed transfer has no stop, so it returns short if another thread dequeues the signal (`sandbox/ignored_signal_shortens_threaded_write`). A `recvmsg` with a control buffer is not continued.

**Tests.** The script `sandbox/progressing_send_is_cut_short` in tests/system, and `ignored_signal_shortens_no_transfer`.
