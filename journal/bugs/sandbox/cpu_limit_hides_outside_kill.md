# A CPU limit hid an outside kill

Found by an independent model-run test of the known issues. A builder signed the output of a recipe's fallback path.

**Cause.** Any CPU limit explained every later kill.

**Fix.** A limit explains the kill of a process whose own CPU time has reached it. The tracer inspects a killed process before it reaps it.

**Cost.** A second `waitid` for each stop.

**Tests.** The script `sandbox/cpu_limit_hides_outside_kill` in tests/system, and `own_kill_of_another_process_hides_no_outside_kill`.
