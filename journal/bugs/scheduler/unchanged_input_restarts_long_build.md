# An unchanged input restarted a long build

**Found by** an independent model-run test of the scheduler.

**Symptom.** All five runs of an overdue build were cancelled while its dependency was rebuilt to the same bytes.

**Cause.** The action had no release meanwhile, and a suspended job stopped its runs.

**Fix and cost.** Since 7506182 a suspended job keeps its runs until their slots are needed.

**Tests.** `a_long_build_continues_while_its_input_is_rebuilt_to_the_same_bytes`, which was written after that commit, and the script, which failed before it.
