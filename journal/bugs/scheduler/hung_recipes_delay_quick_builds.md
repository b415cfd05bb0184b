# Recipes that hang delay quick builds past the liveness bound

**Found by** `hearth-bench liveness` on unused seeds, after the fixes of scheduler/extended_seeds_miss_bound.md. Both seeds failed before those fixes too.
Neither was shown on real processes.

**Symptom.** On three or five operators, recipes that hang held every slot that a build of seconds needed, and it had no verdict within the bound.

| Seed | Cause | Untried fix |
|---|---|---|
| 20022798 | A new planner's mean build time was 83 s, from one build. Preempted first builds that hang were then protected for twice that. The bound of 202 s allows nothing for them. | Cap the mean's part in the interval of a build without a known duration. Long first builds would be preempted more often. |
| 216538, with `--extended-faults` | The job requested a reservation of 139 s while its hung run on a broken machine counted toward its duration. The request kept that price after a run had finished in 9 s. | Repeat a request whose interval has fallen to less than half. |

**Open.** There was no time to change either rule and repeat the 100,000 seeds.

**Test.** tests/system/scheduler/hung_recipes_delay_quick_builds.sh, an expected failure.
