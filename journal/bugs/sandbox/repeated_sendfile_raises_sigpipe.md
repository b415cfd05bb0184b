# A repeated `sendfile` raised SIGPIPE

**Found by.** An independent model-run test of the client and the sandbox.

**Symptom.** When the Unix peer of a blocked `sendfile` called `shutdown(SHUT_RD)`, the sender died. Linux returns a short count.

**Cause.** `poll` does not show that shutdown, so the tracer took the short count for an interruption. `sendfile` has no `MSG_NOSIGNAL`, which [the fix for writes](repeated_write_raises_sigpipe.md) uses.

**Fix.** The tracer first sends zero bytes, and repeats nothing after EPIPE. If the shutdown follows that probe, it discards the remainder's SIGPIPE.

**Cost.** One call for each repetition. A thread that blocks SIGPIPE keeps it pending if the shutdown falls between the probe and the repetition. No test reaches that interval.

**Test.** `shutdown_ends_a_blocked_sendfile_without_a_signal`, and the script.
