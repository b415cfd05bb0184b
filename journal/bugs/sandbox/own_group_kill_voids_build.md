# A build's SIGKILL for a new process group voided its run

Found by an independent model-run test of the sandbox, as a regression of 7c7f289.

**Cause.** The group was created between the supervisor's test and the call.

**Fix.** The kill is also recorded if a process with the group's id exists.

**Cost.** Such a kill explains the exits in that group for 10 s even if it failed.

**Test.** `tests/system/sandbox/own_group_kill_voids_build.sh`.
