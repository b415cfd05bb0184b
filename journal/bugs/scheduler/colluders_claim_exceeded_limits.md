# False limit reports made a release unbuildable

**Found by** an independent model-run test of the scheduler.

**Symptom.** Ten of 100 operators reported exceeded limits with a large capacity, and 36 of 40 packages became `unbuildable`.

**Cause.** A quorum's count of reports excluded every machine of no more than any reported capacity.

**Fix and cost.** Each capacity needs reporters that pass the action's draw rule. An error without a ticket also delays no other run, counts as no host error and discards no confirmation of an input. A build that is really too large can take more failed runs on a fleet of unequal machines.

**Tests.** `exceeded_limits_of_a_tenth_of_the_operators_exclude_no_other`
