# A handled signal did not interrupt `epoll_wait`

Found by an independent model-run test of sandbox version 3, before its release. 10 of 10 servers with a second thread kept waiting after SIGTERM.

**Cause.** The supervisor rewound an interrupted wait at its exit, and only a signal stop of the same thread undid that. Another thread could dequeue the signal first.

**Fix.** A stop for a signal that is not ignored ends the repeated waits of every thread of the process with EINTR. Reading the pending signals at the exit was rejected without a trial: the other thread may have dequeued the signal by then.

**Cost.** A wait that an ignored signal has interrupted can fail with EINTR because of a signal for another thread. Isolated builds, which repeat a wait only after an ignored signal, are unchanged.

**Test.** The script `sandbox/handled_signal_does_not_interrupt_epoll` in tests/system.

[This fix was later undone](epoll_returns_before_handler.md).
