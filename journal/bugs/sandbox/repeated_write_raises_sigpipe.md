# A repeated write raised SIGPIPE

Found by an independent model-run test of the sandbox. For a socket with a timeout, it was a regression of [an earlier fix](ignored_signal_shortens_timed_receive.md).

**Cause.** After a shutdown, Linux returns a short count. The tracer repeated the remainder, which had sent nothing, and so raised the signal.

**Fix.** The remainder of a write to a socket is a `sendto` with `MSG_NOSIGNAL`.

**Cost.** A program's own seccomp filter sees that `sendto`.

**Test.** The script `sandbox/repeated_write_raises_sigpipe`.
