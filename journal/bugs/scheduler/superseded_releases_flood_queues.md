# Superseded releases flood the queues

**Found by** an independent model-run check of the rollout.

**Symptom.** After a rebuild was superseded 16 times, over 25 runs were queued for each slot instead of 2.5.

**Cause.** A superseded job kept its channel's admission, or got one from an outdated heap entry. Its runs were then background runs, which the channel's limit does not count.

**Fix.** Such a job leaves the queues and waits for the background's own admission, unless one of its runs has started ([the planner's thread](../../planner-thread.md)).
The script then had at most 1,378 queued runs for 240 slots. A superseded action that a later release needs again has lost its position in the queues.

**Tests.** `superseded_releases_do_not_lengthen_the_queues`, and the script in tests/system, which is too long for CI.
