# Runs that waited for a lost input blocked its rebuild

**Found by** an independent model-run test of the scheduler.

**Symptom.** All 20 slots waited for a lost library, whose rebuild got none for about three minutes.

**Cause.** The planner forgot the blob, but kept the tasks that named it.

**Fix and cost.** Once no mirror claims a lost output, the jobs that need it drop their tasks and queued runs. Their runs that still fetch yield to the rebuild after 2 s. Each new loss costs a scan of the admitted tasks. One mirror's list alone withdraws nothing while another holds the blob.

**Tests.** `runs_that_wait_for_a_lost_input_yield_their_slots_to_its_rebuild`
