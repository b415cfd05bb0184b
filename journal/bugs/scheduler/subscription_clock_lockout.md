# A wrong clock locks out subscriptions

Found by an independent model-run test. One subscription from a clock that was a year ahead blocked all later ones.

**Cause.** The command used its clock as the sequence.

**Fix.** After a conflict it sends the logged sequence plus one, which the rejection names. Above 2^63 the leader admits only the
next sequence, so a stolen key cannot exhaust them.

**Cost.** A second append in that case. A log that already holds the largest sequence for an operator stays locked.

**Test.** `no_subscription_exhausts_the_sequences` in crates/hearth-log/tests/replica/limits.rs, and the script.
