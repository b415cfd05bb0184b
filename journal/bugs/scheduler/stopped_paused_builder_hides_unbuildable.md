# A package waited for free slots after its only paused machine had stopped

**Found by.** An independent model-run check of the scheduler's and the builder's fixes.

**Symptom.** After a drained machine that a package needs was stopped, the package stayed `building` instead of `unbuildable`.

**Cause.** Since 17d4bc23 a paused machine has no queued runs. Only the withdrawal of a queued run made a departure select the job again, so `is_blocked_by_pause` stayed set.

**Fix.** The departure of a paused machine selects the jobs that lack operators again, as an arrival does, at most once in each review. A timer would have planned every blocked job each 30 s for the whole pause.

**Tests.** The script, and `a_package_is_unbuildable_once_the_paused_machine_that_it_needs_has_left`.
