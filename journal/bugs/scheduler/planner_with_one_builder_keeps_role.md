# A planner that one builder reached kept its role

**Found by.** An independent model-run check of the scheduler, from seed 2026 of the simulation.

**Symptom.** Cut from the other scheduler and from four of five builders, the planner built nothing and stayed healthy, while the other node refused every poll.

**Cause.** The election asked only whether any machine reached the planner.

**Fix.** A node that refuses polls says so in its heartbeat. A planner that sees this while its online operators cannot complete some quorum fails `/health`, and leaves the role after the time in which a builder tries every node.
If the next planner fails too, the nodes take turns, which double in length.

Comparing the two nodes' numbers of machines was rejected. A builder that the planner serves polls no other node, so with two of three builders at the planner, a node that all three reach counts one.
A turn can be wasted if the quorum lacks an operator that reaches no node, which costs one failover. Schedulers of a58d3112 neither report refusals nor yield.

**Tests.** The script, `a_planner_without_a_quorum_hands_over_to_the_node_that_builders_reach` and `nodes_that_all_lack_a_quorum_take_ever_longer_turns`.

Seed 2026 itself had [a second cause](lost_poll_responses_keep_planner.md).
