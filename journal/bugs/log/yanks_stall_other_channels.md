# Yanks stall other channels

Found by an independent model-run test. Three requests of 4,096 yanks occupied every state machine for tens of seconds.

**Cause.** Each yank rewrote one row with all of its channel's yanks.

**Fix.** One row per yank, in a doubly linked list per channel, because the store has no prefix scan. A fixed number of buckets
would have stayed quadratic. What the log admits and derives is unchanged.

**Cost.** `TABLES_VERSION` is 4, so every role rebuilds its state once. Listing the yanks reads one row for each.

**Test.** `many_yanks_are_applied_promptly_and_listed_in_log_order` in crates/hearth-log/tests/replica/limits.rs, and the script.
