# SIGCHLD was lost when the forking thread exited

Found by an independent model-run test of the sandbox, as a regression of 7c7f289.

**Cause.** A forwarded signal is thread-directed, and Linux discards it at the thread's exit.

**Fix.** `SignalTargets` keeps the signal until its delivery, and queues it for the process if the thread exits first.

**Cost.** If the thread consumed the signal with `sigtimedwait` or `signalfd`, the process gets a second SIGCHLD.

**Test.** `tests/system/sandbox/forwarded_child_signal_is_lost.sh`.
