# Tracing in a build hid an outside kill

Found by an independent model-run test of the known issues. A builder signed the output of a recipe's fallback path.

**Cause.** The sandbox detaches from a thread that the build traces.

**Fix.** It keeps a pidfd, which has the exit status from Linux 6.15. `ptrace` requests that kill count as the build's own.

**Cost.** Every `ptrace` call waits for init. Still unseen: other signals for such a process, its later children, one with a CPU limit, and all of it on an older kernel.

**Tests.** The script `sandbox/self_tracing_hides_outside_kill` in tests/system, and `outside_kill_of_a_process_that_the_build_traces_voids_the_run`.
