# A planner that reached one of four mirrors kept its role

**Found by** an independent model-run test of the scheduler.

**Symptom.** A quarter of a release waited for inputs that three mirrors stored, and `/health` was 200.

**Cause.** Any one mirror met the duty, although a blob has only three holders.

**Fix and cost.** A heartbeat carries the number of silent mirrors beyond two, which ranks below every duty. A node with a higher number than a healthy peer fails `/health` and hands over. Making it a duty was rejected: three dead mirrors would make every node unhealthy, and hide a further cut. An earlier node ranks such a peer last.

**Tests.** `a_planner_hands_over_to_a_healthy_node_with_a_smaller_mirror_deficit`
