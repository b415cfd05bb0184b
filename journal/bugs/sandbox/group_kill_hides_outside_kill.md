# A kill of a process group hid an outside kill

Found by an independent model-run test of the known issues. A builder signed the output of a recipe's fallback path.

**Cause.** Any call that named no process explained every kill for 10 s.

**Fix.** The tracer resolves each target at the call. A kill of a group explains only its members, and only if the group existed. The tracer inspects a killed process before it reaps it.

**Cost.** A second `waitid` for each stop. A process that is forked during `kill -9 -1` can void the run; 180 attempts showed none.

**Tests.** The script `sandbox/group_kill_hides_outside_kill` in tests/system, and `own_kill_of_another_process_hides_no_outside_kill`.
