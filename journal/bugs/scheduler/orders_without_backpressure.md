# Orders to a slow dispatcher queued without bound

**Found by.** A model-run review of the third run of `large`, in which the planner's memory grew by 600 MB and dispatchers ran stale orders.

**Cause.** A session sent every order that the planner had ever issued, in batches of up to 10 MB, which take 40 s at 2 Mbit/s. The dispatcher's node queued them for its thread without bound.

**Fix.** Each batch is taken from a backlog without superseded orders, so a run has at most one unsent ticket, and the planner's admission bounds the tickets. Orders that stop a run go first.
A batch has what the link carried in 3 s, from 250 kB to 10 MB. A node fetches no third batch before its dispatcher has handled the first. Beyond 1,000,000 unsent orders the session restarts from a snapshot.

The request's task does this work, not the planner's thread. The transfer time ends when the next request arrives, not when that thread handles it: a saturated planner would otherwise shrink its batches. No message changes.
The planner still counts a ticket's time in the backlog as its operator's delay, and may move the run to another operator.

**Tests.** `a_slow_dispatcher_gets_only_current_tickets_from_a_bounded_backlog` and `the_size_of_a_batch_follows_the_rate_of_the_link`.
