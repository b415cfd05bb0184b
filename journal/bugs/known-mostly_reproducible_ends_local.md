# Mostly reproducible packages end local on small rosters (open)

**Found by** an independent model-run test of the scheduler.

**Symptom.** On five operators, about 3% of the packages whose runs agree 70% of the time become local.

**Cause.** Only an operator's first success at a level vouches. Fewer than three of five agree with probability 0.163, and at both levels with 0.027. Every operator has then voted, so no choice of the planner changes the verdict.

**Design, not built.** It needs a new version of the judge's rules, in the log and in clients. If an output has a repeated value, the planner would ask each operator for further runs until the test of 3.75 standard deviations decides. The log would keep numbered repeats, and an operator would vouch for the output of a strict majority of a fixed odd number of its runs, so it still has one vote. With 9 runs each, an operator misses with probability 0.099, and an action with about 7 in 100,000. Old clients would refuse such bindings, since for them repeats never vouch.

**Tests.** tests/bugs/known/mostly_reproducible_ends_local.py still fails.

**Lower bound.** While only first successes vouch, five operators have five votes at each of two levels, and no choice of
the planner changes a run's output. Both levels then miss with probability 0.16308² = 2.66%, under any rules of the log.
A fix must let repeats vouch or add a level. Released clients would refuse such a binding, although they build that package locally today.
