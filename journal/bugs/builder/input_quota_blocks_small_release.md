# A run that waited for input space held up runs that fit

**Found by.** An independent model-run check of the scheduler.

**Symptom.** Under `max_disk_bytes`, a package without inputs waited for a long build, beside an idle slot.

**Cause.** The waiting run held the lock of the quota, and its pins counted as used space.

**Fix.** A waiter pins nothing, and any run that fits goes ahead. So that a large run does not starve, that ends once every run which preceded it has finished: from then on only runs that need no other input pass it.

**Tests.** The script, and `waiter_is_overtaken_by_runs_that_fit_but_does_not_starve`.
