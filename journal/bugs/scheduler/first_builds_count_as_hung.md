# Small releases wasted most of a release of new packages

**Found by** a planner scenario, in virtual time.

**Symptom.** Beside one small release a second, 60 new packages of 20 s lost 75% of five slots' time to preemption.

**Cause.** A new package was expected to take the mean time of its trust domain, which the small releases kept near zero. So each first build was overdue
after 10 s, and was preempted and demoted, however many of its siblings had finished.

**Fix.** A release of over 32 packages keeps the mean time of its own first builds, and its other new packages are expected to take at least that.
Jobs that were demoted before are judged again if none of their attempts reached four times that mean. The waste fell to under an eighth.

| Step | Builds of 20 s | Builds of 60 s |
|---|---|---|
| The release's mean, sampled at each verdict | 8% | 86%: all were demoted before the first verdict |
| Also judging demoted jobs again | 8% | No waste after 500 s. Under version 2 of the rules 88%: no verdict came in 1,500 s |
| Sampling the first finished run instead | under an eighth | The first 600 s lose 54% instead of 62%. Version 2 is unchanged, presumably because no run finishes. After a pause of 61 s, both lose under an eighth |

**Cost.** A hung new package in a release of long new ones is overdue only at four times their mean. A new planner learns the mean again.

**Open.** Until one run of the release has finished, its builds cannot be told from hung ones, and only reservations protect them. Protecting more failed in
scheduler/small_releases_restart_resource_holder.md. `small_releases_waste_less_than_an_eighth_before_any_first_build_finishes` is an expected failure.

**Tests.** `small_releases_waste_less_than_an_eighth_of_a_release_of_first_builds` and `demoted_first_builds_resume_once_another_of_their_release_has_finished`.
`hung_first_builds_of_a_large_release_yield_to_a_small_release` guards the other side.
