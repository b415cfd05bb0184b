# A takeover blocks the scheduler's thread

**Found by** a model-run benchmark of `large` at full size.

**Symptom.** A takeover took up to 11.8 s in one command. Sessions timed out, and the role moved again.

**Cause.** A former planner had dropped its graph, and every new planner opened all jobs at once.

**Fix.** It keeps the graph, and opens jobs in batches ([the planner's thread](../../planner-thread.md#the-takeover)).

**Tests.** `a_former_planner_takes_over_in_batches_and_keeps_its_graph` and `a_planner_that_has_not_read_every_open_action_cancels_no_run`.
