# Cached local inputs made their dependents inconclusive

**Found by** an independent model-run test of the scheduler.

**Symptom.** On three operators, dependents of a local library with two values ended `inconclusive`.

**Cause.** Each repeat used the machine's cached copy, so no operator differed from itself.

**Fix and cost.** After two successes of an action, a builder runs it with an empty, temporary cache. Each such repeat costs its local inputs and its root. The second run keeps the cache, because it is usually the rebuild of a lost output. A restart forgets the count, which wastes two of the 20 repeats.

**Tests.** `repeated_runs_build_their_own_local_inputs`
