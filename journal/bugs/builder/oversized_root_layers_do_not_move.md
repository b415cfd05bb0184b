# A build whose root layers exceeded one quota went to no other machine

**Found by.** An independent model-run check of the scheduler's and the builder's fixes.

**Symptom.** A package with 140 MB of root layers stayed `unbuildable` beside three idle machines on which it fits.

**Cause.** 98f7eb61 reported an exceeded limit. The planner then requires a larger offer, but no offer states the limit of root layers.

**Fix, undone.** A [quota error](../../quota-errors.md) moved the run, but [tried every small machine first](large_root_misses_large_machines.md). The offer would have to state this limit.

**Test.** The script, as an expected failure.
