# A pause of the builder alone caused a false failure

Found by a model-run review of the sandbox. A step under `timeout` expired while it waited for the log pipe.

**Cause.** Only the builder read that pipe, which holds 64 KiB.

**Fix.** The monitor reads it into a buffer of 16 MiB, and passes that on. The run is void if the buffer stays full for 3 s, or if the monitor is paused. Voiding at a full pipe was rejected, because `hearth build` would fail after Ctrl-Z or behind a pager.

**Cost.** One more copy of the log. The buffer counts toward `memory_bytes` in a cgroup.

**Tests.** `paused_caller_does_not_block_the_build`, `paused_caller_voids_the_run_once_the_log_buffer_is_full` and `pause_of_the_monitor_voids_the_run`.
