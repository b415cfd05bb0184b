# An output that silent mirrors stored was called lost

**Found** by reading. With its two holders paused, `status` showed an output as `lost` and advised changing its recipe.

**Cause.** Mirrors and the planner took no answer, or a 429, for a denial.

**Fix.** The planner reports a loss only while every holder denies the output and no mirror claims it. A mirror with a silent fellow holder requests a rebuild
only of an output that something waits for. That rebuild stays on purpose: a silent mirror may be dead, and recomputable data must not wait for it.

An independent model-run test of this fix found that silent removed mirrors were missed: tests/system/mirror/output_of_silent_removed_mirrors_shows_as_lost.py.
A holder whose handover waits for another mirror now counts as silent.

**Cost.** While a dead mirror is in the charter, an output of its share that is really lost shows as not served instead of `lost`, and installs wait for their timeout.

**Test.** `an_output_that_a_mirror_may_store_is_not_lost`, `an_output_that_a_silent_mirror_may_store_is_rebuilt_only_on_request`, and
tests/system/mirror/output_of_silent_mirrors_shows_as_lost.py.
