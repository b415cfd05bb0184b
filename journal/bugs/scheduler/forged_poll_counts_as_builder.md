# A forged poll counted as a builder in the election

**Found by** a model-run reading of the scheduler.

**Symptom.** After any poll that decodes, a node's heartbeats said that builders reach it. A planner that no scheduler and no builder reached
would then keep its role.

**Cause.** The handler recorded the poll before it checked the signature and the delegation, so that polls which it refuses count too.

**Fix and cost.** It records the poll after both checks, and refuses after the first. A node that refuses polls now verifies their signatures.
Heartbeats were already verified before they count.

**Test.** `forged_polls_do_not_count_as_builders_in_the_election`.
