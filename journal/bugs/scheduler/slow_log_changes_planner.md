# A slow log changed the planner

**Found by.** An independent model-run check of rollouts under load.

**Symptom.** With each fsync of the replicas delayed by 3 s, the planner changed four or five times a minute, because it "cannot append to the log".

**Cause.** The planner needed a commit every 4 s. A standby needed only an answer to an empty append, which waits in no queue.

**Fix.** While an append waits, the planner sends an empty one of the same size every second, and its answer counts as progress. So a link that drops only large requests still moves the role after 6 s.
Once an append has failed with anything but 429, which takes up to 30 s, only a commit counts. A leader of an earlier release refuses the padding, and the earlier behaviour remains.
After a stall, a standby also reports its duty as stalled until it has made progress for 1 s. A service that answers each node every 8 s otherwise makes each of them the healthiest in turn.

Committing the standbys' probes was rejected: it costs an idle log two fsyncs a second for each scheduler, and equally slow nodes still stall at different times.

**Tests.** The script, `large_appends_dropped_move_planner`, and `a_service_that_answers_each_node_every_eight_seconds_causes_no_handover`.
