# An unbuildable package moved the planner to a cut-off node

**Found by.** An independent model-run check of the fix that caused it.

**Symptom.** Beside a package that no machine can build, a planner with six of seven builders gave a turn to a node with one. An instant release took 87 s.

**Cause.** [The handover without a quorum](planner_with_one_builder_keeps_role.md) counted every action that lacked operators.

**Fix.** It counts only an action that lacks online operators at the base level, and no capable machine. An action that needs a certain cut-off machine waits for it, as for an offline one.

**Tests.** The script, and `only_absent_operators_count_as_a_missing_quorum`.
