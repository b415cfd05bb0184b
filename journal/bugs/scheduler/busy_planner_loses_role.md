# A saturated planner lost its role

**Found by.** An independent model-run check of rollouts saw one batch of 8.4 s end in "cannot follow the log". In the setup of `large`, the planner changed seven times in five minutes. Whether this or [a slow log](slow_log_changes_planner.md) caused those is not established.

**Cause.** The duty of reading the log needs a reply from the planner's thread every 4 s, and could not tell a long batch from a hung disk. The successor then had the same work, and its start besides.

**Fix.** While a command waits for that thread, each 0.5 s in which the thread uses [1% of a core](slow_disk_keeps_planner.md) counts as progress. A blocked thread is replaced after 6 s as before. The cost is that an endless loop keeps the role for 60 s more.
A time limit for batches would not suffice, because one entry or one flush can exceed it.

**Test.** The script, which covers the blocked thread too.
