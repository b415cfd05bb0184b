# The remainder of a TCP transfer consumed a reset

**Found by.** Two independent model-run tests of the sandbox: `sandbox/repeated_receive_drops_reset` and `sandbox/repeated_write_drops_reset`.

**Symptom.** After an ignored signal and a reset had met a partial transfer, the next receive returned 0 and the next write raised SIGPIPE. Linux reports ECONNRESET.

**Cause.** Linux keeps a socket's error for the next call only if the current one has transferred data. The repeated part had not, and the tracer discarded its error.

**Fix.** The remainder starts only when it can transfer data. Until then the thread runs `poll`, which consumes no error. After a reset the call returns its count.
Replaying the error was rejected: a sealed build's reads and writes do not stop, and `poll` and `SO_ERROR` would have to show it too.

**Cost.** A program's own seccomp filter sees that `poll`. If the reset arrives between the tracer's check and the start of a send's remainder, that send
fails with ECONNRESET instead of the next one, because no call can restore the error. No test reaches that interval.

**Tests.** `repeated_send_leaves_a_reset_for_the_next_call`, `repeated_receive_leaves_a_reset_for_the_next_call`, and both scripts.
