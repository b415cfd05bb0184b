# An ignored signal interrupted a threaded program

Found by an independent model-run test of sandbox version 3, before its release. 38 of 40 calls of `epoll_wait` failed with EINTR.

**Cause.** The tracer repeated a call only at the stop for the signal, which another thread can dequeue.

**Fix.** The supervisor rewinds the call at its exit, and undoes that if a signal that is not ignored follows. This does not cover calls without a stop, such as `write` and those of isolated builds.

**Cost.** `epoll_wait` without a timeout stops too.

**Tests.** `ignored_signal_that_another_thread_dequeues_interrupts_no_wait`, and the script `sandbox/ignored_signal_interrupts_threads` in tests/system.
