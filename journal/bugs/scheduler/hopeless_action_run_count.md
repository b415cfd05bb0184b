# An action that always differs takes over 20 runs with noise

**Found by** the simulator's test, once its noise was restored.

**Symptom.** It takes 21 runs on 100 operators and 22 on 400.

**Cause.** The limit has no slack, and selection skips slow or busy operators at the cost of further runs.

**Still open.** An attempt removed the costs of congestion and lateness, and the margins, at the serial level and once a level's votes all differ. The test's one seed then
stayed within 20. It was not kept: every serial run would wait at its drawn operator however long the queue, and neither that delay nor other seeds were measured.
A weaker form in journal/liveness.md raised the p99 of `deep` by a tenth, and still took up to 23 runs.

**Tests.** `a_hopeless_action_takes_at_most_20_runs_on_a_large_fleet_with_noise` is an expected failure.

## With five replicas

**Symptom.** Under version 2 of the rules it takes 22 runs on 400 operators, without noise.

**Cause.** The risk is divided among ten seeds, so the base proof takes 11 runs and a passing serial quorum 9. The subscriber adds 2.

**A failed attempt.** The judge sets the base proof, so only the serial level can save runs. The planner started 7 there, and abandoned the level once
18 runs differed. `a_hopeless_action_takes_at_most_20_runs_with_five_replicas` then met its limit. But
`the_serial_level_ends_after_one_quorum_only_if_no_two_of_its_runs_agree` failed under the same rules: seven false votes, which pass no draw rule,
took the acceptance from a package that reproduces under `serial`. That verdict is permanent, so the two runs stay, and so does the expected failure.
