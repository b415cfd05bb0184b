# A failing package kept restarting a long build beside an idle machine

**Found by** an independent model-run test of the log and the scheduler. It was a regression of 94b39a01.

**Symptom.** One package ended with a host error on every machine. Its retries preempted another channel's first build of 90 s, which had no
result after 12 runs, although each operator's second machine was idle.

**Cause.** Preemption ignores the machines on which a job has failed, because a broken machine is always idle. If it had failed on all, the one
with the oldest error still counted as working. That is always the busy one, since the retries run on the other.

**Fix.** Once a job has had a host error on every machine of a pool, and one is idle, its victims there must have a minimum age: an hour, or 30 s
if another operator has succeeded, times 4 for each further error on all machines. This covers every kind of preemption for a slot.

**Rejected.** Forbidding such preemptions altogether would let one transient error protect a hung run on the only working machine. Ranking by error
counts, as the dispatcher does, still prefers the busy machine after the next retry.

**Cost.** If the busy machine is the only one that works and its run hangs, a job that has failed there too waits until that age.

**Tests.** `a_package_that_fails_on_every_machine_restarts_no_long_build_beside_an_idle_one`, and tests/system/scheduler/failing_package_restarts_long_build.sh.
`one_host_error_on_the_working_machine_does_not_protect_its_hung_run` guards the other side.
