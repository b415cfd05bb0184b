# A paused builder signed a false failure

Found by an independent model-run test of the sandbox. A step under `timeout` expired while init was stopped.

**Cause.** Each traced call waits for init, while the build's timers run.

**Fix.** Init blocks SIGCONT, so the kernel queues it, and one from outside voids the run. So does a sample that is 3 s late, for a frozen cgroup; no test covers that.

**Cost.** Any pause of init loses the run. A pause of the builder alone does not, although a full log pipe then blocks the build: voiding that would fail `hearth build` after Ctrl-Z.

**Tests.** The script `sandbox/paused_supervisor_signs_failure` in tests/system, and `pause_of_init_voids_the_run`.
