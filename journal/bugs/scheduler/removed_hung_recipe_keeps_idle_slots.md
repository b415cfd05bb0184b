# A removed hung recipe keeps idle slots (open)

**Found by** an independent model-run [comparison of the fault tests](../../fault-test-comparison.md).

**Symptom.** On 16 idle operators, a recipe that has hung for 600 s keeps 6 runs after its removal, until their time limit. Before 7506182 it had none after 1 s.

**Cause.** It is the cost of [the fix for superseded long builds](superseded_long_build_starves.md). The planner cannot tell a hung first build from
a long one, and a superseded action must still get its builds.

**The old test was not wrong.** No promise requires these runs to continue without a restart. A planner could cancel them at the removal, and retry on idle slots with growing durations.

**Not fixed,** and that design was not built. It would restart long builds, and a hung one would still use idle slots for each retry. Undoing 7506182 would starve long builds again, which is worse:
these runs yield to other work within 1 s.

**Tests.** The old test is the expected failure `a_hung_recipe_holds_few_slots_and_none_once_it_is_removed`. Its two replacements still pass.
