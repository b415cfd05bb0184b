# Recipes that hang delay quick builds past the liveness bound

**Found by** `hearth-bench liveness` on unused seeds, after the fixes of scheduler/extended_seeds_miss_bound.md. Both seeds failed before those fixes too.
Neither was shown on real processes.

**Symptom.** On three or five operators, recipes that hang held every slot that a build of seconds needed, and it had no verdict within the bound.

| Seed | Cause | Fix |
|---|---|---|
| 20022798 | A new planner's mean build time was 83 s, from one build. Preempted first builds that hang were then protected for twice that. The bound of 202 s allows nothing for them. | The mean counts with at most 30 s, unless it is of the build's own release. A long first build may be preempted once or twice more. |
| 216538, with `--extended-faults` | The job requested a reservation of 139 s while its hung run on a broken machine counted toward its duration. The request kept that price after a run had finished in 9 s. | A request is repeated once its interval has fallen to less than half. |

**Tests.** `only_its_own_release_extends_the_interval_of_a_first_build_past_a_minute` and `a_request_costs_less_once_its_build_turns_out_to_be_short`.
tests/system/scheduler/liveness_seeds_miss_bound.sh has both seeds.
