# Runs that waited for a local build held every slot

**Found by** an independent model-run test of the scheduler.

**Symptom.** A release of one package waited 36 s while three of each machine's four slots waited for the fourth to build a local input.

**Cause.** Those runs were neither young nor overdue, and the planner could not tell them from the run that built the input.

**Fix and cost.** Polls report `WaitingForLocalInput`. A run of another release takes such a slot after 2 s, and no work is lost. Earlier schedulers cannot decode that phase.

**Tests.** `runs_that_wait_for_a_local_build_yield_their_slots_to_another_release`, `run_reports_its_waits_for_resources_and_for_a_local_input`
