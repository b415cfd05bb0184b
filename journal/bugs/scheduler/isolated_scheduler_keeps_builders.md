# An isolated scheduler kept its builders

**Found by** an independent model-run test of the scheduler.

**Symptom.** A node that was cut from the log and its peer answered polls with nothing, and the healthy planner had no quorum.

**Cause.** A node refused polls only if it knew of a live planner.

**Fix and cost.** A node also refuses polls if it cannot use the log, hears no node that can, and misses some node. While the log and one scheduler are both down, no queued run starts. Running builds continue.

**Tests.** `a_node_without_the_log_releases_its_builders_only_if_it_misses_a_peer`
