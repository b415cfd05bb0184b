# An earlier signal failed a later `semop`

Found by an independent model-run test of the sandbox. An ignored SIGCHLD gave EINTR.

**Cause.** A signal marked all other threads as interrupted until their next traced call, and `semop` was not traced.

**Fix.** [The marks are gone](epoll_returns_before_handler.md). `semop`, `semtimedop` and `sigwaitinfo` now stop, so they are repeated even if another thread dequeues the ignored signal.

**Cost.** Two stops for each such call.

**Tests.** The script `sandbox/earlier_signal_cancels_later_wait` in tests/system, and `ignored_signal_does_not_interrupt_semop_in_a_threaded_process`.
