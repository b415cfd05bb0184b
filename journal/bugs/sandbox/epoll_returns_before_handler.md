# `epoll_wait` returned before the handler had run

Found by an independent model-run test of the sandbox. A server with a busy second thread hung after SIGTERM.

**Cause.** Linux selects and wakes one thread when a signal is sent. A thread that leaves a ptrace stop recomputes its pending signals, so a busy traced thread dequeues the signal first. The previous fix ended the waits of all threads when any thread stopped for a signal, which is before its handler runs.

**Fix.** That fix is undone. A call ends early only if its own thread handles a signal. Both tracers forward a caught signal for the process to the thread that Linux selects: the main thread, or for SIGCHLD the one that forked. If that blocks it, Linux may select any thread, and nothing is forwarded. The copy carries the whole `siginfo_t`, so the tracer keeps no queue. Rejected without a trial: checking for pending signals before each resume, which races with the sender.

**Cost.** One more stop for each forwarded signal. A forwarded signal stays with its thread if that blocks it between the tracer's check and the delivery. Version 3 only.

**Tests.** The script `sandbox/epoll_returns_before_handler` in tests/system, and `handler_runs_on_the_thread_whose_wait_the_signal_interrupts`.
