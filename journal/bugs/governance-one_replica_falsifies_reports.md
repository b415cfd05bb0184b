# One replica falsifies `audit`, `promote` and `status`

A remainder of [attestations](../attestations.md), found by reading, and reproduced with real replicas and one false URL.

**Cause.** Records, revoked keys, build counts and release reports came from one replica. They cannot be attested, because a
replica cannot compute them for an earlier log size.

**Fix.** Every replica is asked, repeatedly, and each value counts once a majority has given it. The counts of a release that is
being built may never be equal. A majority must then agree on the verdict, and the medoid of their reports is shown, with a log
size that a majority has reached.

**Cost.** These queries cost one request for each replica, and need a majority. The shown counts and lists of an unfinished
release can still be false by as much as honest replicas differ, or freely if no majority of honest ones answers within about 200
ms. The progress bar stays unsigned.

**Test.** crates/hearth-log/tests/replica/majority.rs.

**Open.** Two different reports from two of three replicas do not show which is false. Requiring equal counts would fail `status`
during a rollout whenever one replica is down. A fix needs reports at a common log size, which was not attempted.
`one_of_two_responders_cannot_falsify_unfinished_counts` is expected to fail.
