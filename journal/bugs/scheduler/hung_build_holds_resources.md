# A hung build held its resources

**Found by** an independent model-run test of the scheduler.

**Symptom.** A hung build that declared every CPU stopped another channel's build that declared one, beside idle slots.

**Cause.** The run waited on a semaphore in the builder, which no poll showed.

**Fix and cost.** Polls report `WaitingForResources`, and the planner preempts the holders by its rule for slots. Earlier schedulers cannot decode that phase, so they are upgraded before builders. Inferring the wait from the offer was rejected: an offer has the limit of one run and not the machine's total, so a slow download would preempt a long build. Within one release nothing is preempted, because every long first build is overdue, and they would restart each other.

**Tests.** `a_hung_build_yields_its_resources_to_another_release`, `run_reports_its_waits_for_resources_and_for_a_local_input`
