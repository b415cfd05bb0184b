# Small releases kept restarting a first build for its resources

**Found by** an independent model-run test of the sandbox and upgrades.

**Symptom.** A first build of 30 s that declared every CPU took about 230 s.

**Cause.** Without a build time a run is overdue after 10 s. Its preemption demoted it, so its three runs shared half a slot of reservations.

**Fix and cost.** Such a preemption in the first minute demotes nothing, and protects the next attempt for two minutes. A hung first build can therefore keep its resources for two minutes once. A first build of over two minutes still needs reservations until one run has finished: protecting it further would protect a hung one too. Only doubling the interval, without the jump to two minutes, took 133 s in the script.

**Tests.** `small_releases_do_not_keep_restarting_a_first_build_for_its_resources`. `a_hung_first_build_keeps_its_resources_for_at_most_half_of_the_time` guards the other side.

**A regression.** An independent model-run test found that the hung build kept those two minutes after its correction had superseded it. A suspended job is now
protected only by a reservation (`a_hung_first_build_loses_its_protection_once_it_is_superseded`).

**Open.** For longer builds, `small_releases_at_most_triple_a_long_first_build_that_holds_their_resources` is an expected failure.

**A failed attempt.** Never demoting such a holder, and doubling its protection from two minutes, passed that test. But a hung first build then kept the resources:
14 of 360 small releases were built in time, where its test demands 170. It was undone.

**No fix keeps the other promise.** Until an attempt has lasted 300 s, the planner gets the same reports from this build as from a hung one. Three operators each
need a protected attempt of 300 s. Within 900 s, the first success must come by 600 s unless unproven attempts run side by side. A hung build may be protected for half a slot, which is about
300 s by then, so the planner would have to guess the duration at its first try. Only a duration that the recipe declares could close the gap.
