# A handled signal did not end `sleep`

Found by an independent model-run test of the sandbox. The main thread slept on after SIGTERM.

**Cause.** A second thread dequeued the signal, so the kernel restarted the sleep.

**Fix.** [The tracer forwards the signal](epoll_returns_before_handler.md) to the main thread.

**Cost.** See that entry.

**Tests.** The script `sandbox/handled_signal_does_not_interrupt_sleep` in tests/system, and `handler_runs_on_the_thread_whose_wait_the_signal_interrupts`.
