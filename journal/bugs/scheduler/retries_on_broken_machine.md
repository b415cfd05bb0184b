# Every retry went to the broken machine

**Found by** an independent model-run test of the scheduler.

**Symptom.** One full disk made packages `unbuildable`, although its operator had an idle, healthy machine.

**Cause.** Placement was deterministic and knew no errors.

**Fix and cost.** A dispatcher counts each machine's errors by job, and prefers the idle machine with the fewest. The planner avoids the node of the last failure. A retry waits up to 320 s for a busy machine; an unbounded wait would idle a machine after one transient error.

**Tests.** `a_failed_run_is_retried_on_another_machine_of_its_operator`
