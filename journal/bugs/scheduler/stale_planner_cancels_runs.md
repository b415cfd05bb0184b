# A planner with an old state cancelled runs

**Found by** an independent model-run test of the scheduler.

**Symptom.** A standby that was cut from the log took over, and cancelled three long builds.

**Cause.** A listed run without a job counted as obsolete.

**Fix and cost.** Such a run is cancelled only if the state reached the end of the log in the last 4 s. A run that started in the seconds since a more recent cut can still be lost. Never cancelling unknown actions was rejected: after a loss of log entries they would hold slots that the planner counts as idle.

**Tests.** `a_planner_cancels_unknown_runs_only_with_a_current_state`
