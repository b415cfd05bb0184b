# One follower without appends stopped all builds

**Found by.** An independent model-run test of the core. 4ae497b does not have the bug.

**Symptom.** The follower after the leader in the charter got no appends, but answered clients. Schedulers read only from it.

**Cause.** An empty page incremented the shared preference. The scheduler's probe had set that to the leader during the poll,
so the increment selected the same follower again.

**Fix.** The next poll starts after the replica that answered.

**Cost.** None.

**Test.** The script, which CI requires.
