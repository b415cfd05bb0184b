# A build that read its log outlived its timeout

Found by an independent model-run test of the sandbox. It still ran after 12 s under a limit of 3 s.

**Cause.** It took the bytes between the caller's `poll` and its blocking `read`.

**Fix.** That end of the pipe is non-blocking.

**Cost.** None.

**Tests.** The script `sandbox/log_reader_defeats_timeout` in tests/system, and `log_pipe_is_read_without_blocking`.
