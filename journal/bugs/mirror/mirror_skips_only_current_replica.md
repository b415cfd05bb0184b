# Mirrors never asked the only current replica that they could reach

**Found by.** The simulation's seed 7021.

**Symptom.** A leader reached one follower, but neither the other follower nor any mirror. The log went on, and all three mirrors stayed at the old size for 90 s.

**Cause.** A poll of the cut-off follower failed and moved the preference to the next replica, which was the current one. The mirror then chose a random *other* replica, and its read of the last checkpoint returned it to the cut-off one. So the replica after a stale one was never asked.

**Fix.** The random choice applies to half of the failed polls. It stays, because in a fixed order one replica could arrange to answer every such read.

**Tests.** `a_mirror_finds_the_only_current_replica_after_one_that_is_cut_off`.
