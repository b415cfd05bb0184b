# One absent operator of five blocked a dispute

**Found by** an independent model-run test of the scheduler.

**Symptom.** Votes that split two to two stayed `building`, with every slot idle, until the fifth operator returned.

**Cause.** The log counted repeated runs only on three or four operators. The planner asked for them only at the base level, once all had answered.

**Fix.** Version 2 of the rules (`../rules-version.md`) counts them on up to nine. After 30 s of absence the planner asks for them at either
level, and never abandons the level for it. Past 256 extra records, a bundle keeps those that a proof can need, so a flood hides none.

**Cost.** Up to 20 more runs for each voter and level. Clients of 4ae497b refuse such a proof on five or more operators. A split in which no
operator ever differs from itself still waits: two liars give the same records, and the fifth vote would accept the output.

**Tests.** `crates/hearth-planner/tests/scenarios/absent_operators.rs`, `four_of_five_operators_prove_a_dispute_by_repeated_runs` and
`a_flood_of_other_records_hides_no_repeated_run_of_a_dispute_proof`.
