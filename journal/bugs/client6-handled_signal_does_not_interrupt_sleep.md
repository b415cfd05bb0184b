# A handled signal did not end `sleep`

Found by an independent model-run test of the sandbox. The main thread slept on after SIGTERM.

**Cause.** A second thread dequeued the signal, so the kernel restarted the sleep.

**Fix.** [The tracer forwards the signal](client6-epoll_returns_before_handler.md) to the main thread.

**Cost.** See that entry.

**Tests.** The script `client6/handled_signal_does_not_interrupt_sleep` in tests/bugs, and `handler_runs_on_the_thread_whose_wait_the_signal_interrupts`.
