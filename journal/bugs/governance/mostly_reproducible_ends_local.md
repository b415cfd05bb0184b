# Mostly reproducible packages ended local on small rosters

**Found by** an independent model-run test of the scheduler.

**Symptom.** On five operators, about 3% of the packages whose runs agree 70% of the time became local.

**Cause.** An operator has one vote at each level. Fewer than three of five agree with probability 0.163, and at both levels with 0.027.

**A wrong proof.** This entry once called 2.66% a lower bound for any fix that released clients accept. That assumed that a vote is one run.

**Fix.** On fewer than 18 operators, a builder repeats a serial build until two of its own agree, at most six times, and signs only the last.
It misses the usual output with a probability below 0.011, and the action with 2e-6 (computed). The record is still one honest run, so the
log and the clients do not change. A new field of the task would have stopped builders of 4ae497b; the list of final leases carries the request instead.

**Cost.** On such rosters, two serial builds for each vote, and six for the first action of a recipe that always differs. In two rounds, those made
tests/system/scheduler/policy_change_during_escalation.sh miss its 100 s, so the level now starts one more operator at once.

**Tests.** The script (5 of 300 local before, none after), `extra_runs_select_the_usual_output_of_a_mostly_reproducible_job` and
`only_current_builders_of_a_small_roster_confirm_their_serial_outputs`.
