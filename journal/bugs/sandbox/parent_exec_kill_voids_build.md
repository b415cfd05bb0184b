# A parent death signal after `execve` voided the run

Found by an independent model-run test of the sandbox.

**Cause.** A second thread that calls `execve` takes over the id of the main thread, which therefore seemed alive.

**Fix.** The tracer keeps the process of each other thread. One whose id disappears without a wait status has replaced the main thread, whether the child's exit or the `execve` is reported first.

**Cost.** One read of `/proc` for each new thread.

**Tests.** `parent_death_signal_after_execve_in_a_second_thread_is_the_builds_own`, and the script `sandbox/parent_exec_kill_voids_build`.
