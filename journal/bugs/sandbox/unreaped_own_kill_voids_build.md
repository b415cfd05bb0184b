# A build's own SIGKILL voided its run if nothing waited for the process

Found by an independent model-run test of the sandbox.

**Cause.** The supervisor took each process that init had adopted for a new one, also a zombie whose exit it had handled. Init then got that status again, and no kill explained it.

**Fix.** It adds no process that is exiting.

**Cost.** None known.

**Test.** The script `sandbox/unreaped_own_kill_voids_build`, whose trigger is a race.
