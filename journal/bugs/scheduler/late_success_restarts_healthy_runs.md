# A late success restarted healthy runs

**Found by** an independent model-run test of the log and the scheduler. It was a regression of the fix for seed 117067 (scheduler/extended_seeds_miss_bound.md).

**Symptom.** A changed dependency made an unchanged recipe take 50 s instead of 1 s. One of three builders was cut from the scheduler and logged its
success. The planner then cancelled the two other runs.

**Cause.** That success permitted restarts, but its duration was ignored for a recipe with a build time.

**Fix.** Its duration counts for every recipe, until the planner has timed a run.

**Cost.** After such a success, a hung run waits for 4 times the time from that lease to its record.

**Still open.** The delay of inherited votes is ignored in the same way, as before, so a failover restarts such runs too. There was no time to test that change.

**Tests.** `a_late_success_restarts_no_run_of_a_recipe_that_a_dependency_made_slower`, and tests/system/scheduler/late_success_restarts_healthy_runs.sh.
`a_failover_restarts_no_run_of_a_recipe_that_a_dependency_made_slower` is an expected failure.
