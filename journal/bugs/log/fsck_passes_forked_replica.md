# `fsck log` passed a forked replica

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** It exited 0 for a directory from which the replica refuses to start.

**Cause.** It did not read the file `forked`.

**Fix.** It reports that file as a problem, with the start's message. `--repair` leaves it.

**Cost.** None.

**Test.** The script, and `a_restored_founder_recovers_from_a_later_member_or_stops`.
