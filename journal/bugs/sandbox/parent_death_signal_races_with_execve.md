# A parent death signal during `execve` sometimes voided the run

Found by CI: `parent_death_signal_after_execve_in_a_second_thread_is_the_builds_own` got `Signalled(9)`.

**Cause.** The tracer used `getpgid` to see that the id of the thread in `execve` had disappeared. The kernel first exchanges the ids of that thread and of the dead main thread, and releases the latter afterwards. In between, the main thread seemed alive and the other id still existed, so the child's SIGKILL had no cause.

**Fix.** The tracer asks `waitid`, which takes the lock of that exchange and ignores the dead thread.

**Cost.** None.

**Test.** The same test, unchanged. With 12 runs at a time, 4 of 48 failed before the fix and 0 of 300 after it.
