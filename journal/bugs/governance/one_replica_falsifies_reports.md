# One replica falsifies `audit`, `promote` and `status`

A remainder of [attestations](../../attestations.md), found by reading, and reproduced with real replicas and one false URL.

**Cause.** Records, revoked keys, build counts and release reports came from one replica. They cannot be attested, because a
replica cannot compute them for an earlier log size.

**Fix.** Every replica is asked, repeatedly, and each value counts once a majority has given it. The counts of a release that is
being built may never be equal. A majority must then agree on the verdict, and the medoid of their reports is shown, with a log
size that a majority has reached.

The medoid of two reports could still be the false one. A count is therefore shown only once a majority has reported at most, and
a majority at least, that value during the call. It then lies between two true values, and needs no common log size.

**Cost.** These queries cost one request for each replica, and need a majority. With one of three replicas down, `status` of a
changing release takes a second round, 200 ms later. With one down and one lying, it fails.

**Test.** crates/hearth-log/tests/replica/majority.rs. `a_late_honest_report_outvotes_forged_counts` and
`one_of_two_responders_cannot_falsify_unfinished_counts` failed without the ranges. The latter first expected the true counts
from one honest and one lying responder. No client can tell those two apart, so it now expects the true counts or an error.

**Open.** The ranges do not cover the split between `waiting` and `building` ([the attempt failed](../publisher/status_fails_during_rollout.md)), the names in the lists of an unfinished release, which have no order and change between any two
reports, or the progress bar, which polls one replica's cached report so that watchers put a constant load on the log. No exit
status depends on either. `one_replica_cannot_falsify_the_progress_bar` is expected to fail.
