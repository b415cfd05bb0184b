# A parent death signal hid an outside kill

Found by an independent model-run test of the known issues. A builder signed the output of a recipe's fallback path.

**Cause.** Any such request explained every later kill.

**Fix.** It explains the kill of the process that asked, once its parent thread is exiting. The tracer inspects a killed process before it reaps it.

**Cost.** A second `waitid` for each stop.

**Tests.** The script `sandbox/parent_death_signal_hides_outside_kill` in tests/system, and `own_kill_of_another_process_hides_no_outside_kill`.
