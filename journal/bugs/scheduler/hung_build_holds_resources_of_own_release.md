# A hung build kept resources from its own release

**Found by** an independent model-run test of the scheduler.

**Symptom.** Another build of the release waited for the declared CPUs until the time limit of the hung one.

**Cause.** Runs of one release never preempted each other for resources, because every long first build is overdue.

**Fix and cost.** They do after a timeout that grows with both known build times and with the holder's age, and that is an hour for a waiter without a build time. It starts with the holder's build, or runs that became overdue in the queue would preempt each other. A long first build can now lose its work to its own release, and then continues on idle slots and reservations. The first attempt asked `is_expected_to_finish`, which is false once the waiter itself is overdue.

**Tests.** `a_hung_build_yields_its_resources_to_its_own_release`
