# A tracer in an `isolated` build hid outside signals

Found by a model-run review of the sandbox. An outside SIGTERM for a process that the build traced voided no run, and nothing was seen of that process's children.

**Cause.** A thread has one tracer, so the sandbox detaches from it, and then sees neither its signals nor its forks.

**Fix.** When a wait reports a signal to the build's tracer, the sandbox makes that tracer ask for the sender. The calls with which a new program or a forked child begins notify the sandbox, which then traces the caller if nobody does.

**Cost.** About three notifications for each process. A child that makes none of those calls, as after `vfork`, is seen only from its `execve`. [The results of a traced thread's calls stay hidden](open_sandbox_bugs.md).

**Tests.** `outside_signal_that_the_builds_own_tracer_sees_voids_the_run` and `outside_signal_for_a_child_of_a_process_that_the_build_traces_voids_the_run`. The script `sandbox/tracers_work_in_isolated_build` guards against regressions. gdb was run once.
