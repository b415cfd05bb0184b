# A forwarded SIGCONT discarded a SIGSTOP

Found by an independent model-run test of the sandbox, as a regression of 7c7f289.

**Cause.** Forwarding generates the signal again, and generating SIGCONT discards pending stop signals.

**Fix.** SIGCONT, SIGTSTP, SIGTTIN and SIGTTOU are not forwarded.

**Cost.** Their handlers can run in any thread that does not block them, as POSIX allows.

**Test.** `tests/system/sandbox/forwarded_continue_cancels_stop.sh`.
