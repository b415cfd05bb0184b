# An ignored signal extended a socket's timeout

Found by a model-run review of the sandbox. A `write` with a timeout of 3 s expired after 5.5 s when a child exited meanwhile.

**Cause.** The supervisor did not know when a call without a stop had begun, and repeated it with the whole timeout. So did the tracer of an `isolated` build for a partly completed send, because it cannot see when a Unix socket last made progress.

**Fix.** Every call that can wait on a socket with a timeout now stops at its entry. Once any process has set such an option, the stub tests the descriptor of each read and write. The tracer then blocks the thread's ignored signals until the call's exit, so the kernel's own timer runs undisturbed. SIGCONT wakes a traced thread whatever its mask. For that case the tracer samples the thread's context switches every 20 ms, which shows when a send last made progress. Interrupting a send periodically to observe its progress was rejected: that would change sends that get no signal.

**Cost.** In a sealed build, `accept`, `connect`, `sendmmsg` and a `recv` without `MSG_DONTWAIT` always stop. A signal for which another thread installs a handler during the call is up to 20 ms late.

**Tests.** `ignored_signal_extends_no_socket_timeout`, `handler_that_is_installed_during_a_timed_call_interrupts_it`, and the script `sandbox/ignored_signal_extends_write_timeout`.
