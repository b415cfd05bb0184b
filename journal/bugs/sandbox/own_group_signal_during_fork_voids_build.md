# A build's own signal during `fork` voided its run

Found by an independent model-run test of the clients and the sandbox. `timeout` around a shell that starts programs gave "a program outside the sandbox sent signal 15".

**Cause.** Linux copies a signal for a process group to a child that is being forked, but not its `siginfo_t`. The sender then reads as 0, like one outside the pid namespace.

**Fix.** At a process's first stop, the tracer records the pending signals that have no `siginfo_t`, and takes none of them for an outside one. The parent's copy still names its sender.

**Cost.** One read of `status` for each new process.

**Test.** The script `sandbox/own_group_signal_during_fork_voids_build`.
