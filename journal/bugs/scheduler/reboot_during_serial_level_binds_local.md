# A reboot during the serial level made a package local

**Found by** an independent model-run test of the known bugs.

**Symptom.** Two of five operators exceeded their time limit at the serial level, and a third rebooted. The package became `Local` although both serial runs agreed.

**Cause.** The planner abandoned the level if any operator was incapable and most were online. It ignored capable operators that were offline.

**Fix and cost.** The level is abandoned only if no output could pass with every operator that may be capable. That includes offline operators, and for a day machines that left. An action can therefore wait for an operator that never returns, until it is suspended. Nothing is abandoned while suspensions leave the roster without a quorum. A new planner does not know the machines that left before it started.

The first attempt still failed the test's second fleet, in which three of five operators exceed a limit. The planner infers from a quorum's limits that equal machines are incapable, without trying them. The test passed once that inference took three quorums at the serial level, which costs up to three times the failed runs.

**Tests.** `the_serial_level_waits_for_a_capable_builder_that_is_offline`, `the_serial_level_is_not_abandoned_while_suspensions_leave_no_quorum`
