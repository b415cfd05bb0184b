# A planner whose node had been down restarted the last run of a first build

**Found by** a model-run variation of scheduler/failover_restarts_last_first_build.md.

**Symptom.** The standby nodes were down from the draw of a new package of 50 s until two of three operators had logged it. The planner's node was then
killed, and its successor cancelled the third run.

**Cause.** The node dated the draw by the first sample of the log's size after it. After an outage that sample also covers the votes, so the "upper bound"
of the build time was 0. A node that was catching up, or was cut from the log, also sampled sizes that the log had long exceeded.

**Fix.** The draw is dated by the last sample before it. A node samples only while its state is current, and keeps the last sample of an unchanged size, so
that an idle log does not inflate the bound.

**Cost.** After such a failover, a hung run of an indispensable operator is restarted only after 4 times the outage, which counts as at most an hour.
An idle node rewrites its samples every 10 s, without a flush.

**Still open.** A node with an empty data directory has no sample before the draw, and records have no times. It cannot tell a hung run from a long one, and
doubles the lease from 20 s. An attempt assumed an outage of an hour. That kept the run, but lets a hung one block its action for four hours. `hearth-bench faults`
wipes every scheduler while runs hang and demands completion within 120 s, so the attempt was withdrawn, by reading. Builders would have to report the durations of
logged runs again. A first build of over four hours is restarted too if the outage covered its draw and its votes.

**Tests.** `a_planner_whose_node_was_down_does_not_restart_the_last_run`, `an_idle_log_keeps_its_first_and_last_sample`, and
tests/system/scheduler/restarted_standby_restarts_first_build.sh. `a_planner_with_an_empty_data_directory_does_not_restart_the_last_run` is an expected failure.
