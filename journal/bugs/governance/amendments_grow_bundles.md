# A channel's amendments grow bundles without a bound

A remainder of [an earlier fix](publisher_amendments_stop_network.md), found by reading.

**Cause.** The only limit was a rate in the leader's memory.

**Fix.** The leader counts the channel's logged amendments since the curators' last one, and refuses the 129th. That is not a
lifetime budget: removing keys is always allowed, and the curators can renew it.

**Cost.** A channel that reaches the limit needs the curators. A key that can amend the channel can spend its budget, but could
also replace its publishers.

**Test.** `only_the_curators_renew_the_amendments_of_a_channel` in crates/hearth-log/tests/replica/limits.rs.
