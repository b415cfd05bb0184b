# An `isolated` build of version 2 survived quotas and failed reads

Found by a model-run review of the sandbox. EDQUOT, EIO and an outside signal that `sigwait` took each gave an output.

**Cause.** Version 2 stopped at no call, because a thread that leaves a stop dequeues the signals of its process, which changes what old actions compute.

**Fix.** That needs a second thread, so a process now stops at every call until it starts one. [Threaded processes stay open](open_sandbox_bugs.md).

**Cost.** Such builds are now about as slow as those of version 3, which makes the same stops. That was not measured.

**Tests.** `quota_or_failed_read_voids_an_isolated_run_of_version_2` and `dequeued_outside_signal_voids_an_isolated_run_of_version_2`.
