# An unreachable planner kept its role

**Found by** an independent model-run test of recorded histories.

**Symptom.** With connections to the planner's port blocked, the other nodes refused every poll and nothing was built.

**Cause.** Every duty in the election was an outbound call.

**Fix and cost.** A node that gets no direct heartbeat for 4 s while peers are alive says so in its own, hands over, and is sent no builders. A heartbeat whose sender got no response to the previous one does not count. The condition ranks below every duty, because a healthy node also sees it when its only peer cannot dial out. The heartbeat keeps its layout, but its duty bits move up by one, so mixed versions may hand over needlessly during an outage.

**Tests.** `an_unreachable_planner_hands_over_only_to_a_reachable_node`
