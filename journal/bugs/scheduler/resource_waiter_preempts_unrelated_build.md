# A run that waited for CPUs preempted a build that held none

**Found by** an independent model-run test of the fix for `scheduler/hung_build_holds_resources`, which caused it.

**Symptom.** A build of 30 s that declared only memory was cancelled repeatedly, while two builds of another channel
contended for the CPUs.

**Cause.** A poll does not say which resource a run lacks. The planner skipped the real holder, which belonged to the
waiter's release, and took any other run with a resource in common.

**Fix.** While a run of its own release holds a common resource, a waiter preempts no overdue run.

**Cost.** If a hung build of another release holds what it lacks, it now also waits until that run ends or times out.

**Test.** `a_run_that_waits_for_its_own_release_preempts_no_other_release`
