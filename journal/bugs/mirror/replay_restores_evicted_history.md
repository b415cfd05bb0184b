# A replay restored all history that 4ae497b had evicted

**Found** by an independent model-run test of the fixes to eviction. A mirror with an empty disk asked builders for every old output, and stayed full.

**Cause.** The fix that keeps the outputs of an earlier sandbox also kept expecting the absent ones.

**Fix.** Above its budget, a replay stops expecting them. The handover then copies those that another mirror stores.

**Cost.** Above the budget, such an output that only builders hold returns only on request.

**Test.** `a_replay_expects_an_output_of_an_earlier_sandbox_only_if_a_mirror_stores_it`. The script is tests/system/mirror/replay_restores_evicted_history.py.
