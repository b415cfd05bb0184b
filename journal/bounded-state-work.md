# Bounding the work under the state's lock

One status query, or one request within every quota, could stop all appends for 10 to 20 s. The applier needs the write
lock, so every long reader and every long job on the state thread stops the log. Only costs were to change: every verdict,
leaf and row stays what it was.

## Reports

A report now locks the state for one row at a time, and uses the indexes that applying a release already keeps.

| Part | Before | Now |
|---|---|---|
| Yanks of files | one build graph for each yank | one row of the member index; one union of graphs for an earlier or pending release |
| A build graph | about 17 trie nodes for each package | each node once |
| Yanks in `promote` | both releases whole | the yanked names, their runtime closures, and the dependents of yanked packages |
| Unfinished packages in `promote` | two trie lookups each | one row of the member index |

A trie path hashes the name with the platform, and no row lists a release's platforms. A member is either final, so
some roster has had its platform, or unfinished, so the report has read its recipe. The union of both sets is complete.

A report is no snapshot: its rows can be of different log sizes, as those of `ReleaseView::read` already were.

## Large action rows

An action's row holds every distinct outcome, so colluders can make it tens of megabytes.

- *Moving outcomes to rows of their own* is the complete fix, and was not built. It changes the tables' version, so every
  role would rebuild its state and old and new replicas could share no snapshot. Counted votes alone still give megabytes.
- *A larger cache* fails with one more action.
- *A budget for each round* lets one request displace the others of its group, and many requests still fill the state
  thread's queue.

So each request has its own budget of row bytes, in proportion to its length. A request that exceeds it leaves its group,
and continues in exclusive rounds. One runs at a time, from screening to application, with at most one large row. Any
number of such requests then delays another append by one row's read and write at each of its two jobs.

## The judge

A dispute proof needs enough dissenters for each content. They are all operators but those who support only that content,
so their number is a subtraction. The draw is walked only if that number is too low, and the first failing walk ends the
check. A record that the judge does not see leaves the status as it was, unless a roster, charter or rules entry came
after the action's previous record: the state does not judge every failed action at such an entry.

## Forwarding

The listener leaves an eighth of the descriptors to the node. Each of three kinds of forwarded request gets 1/64, so more
than half of that eighth stays for Raft and its files. One queue for all would let slow status queries delay receipts.

## What remains

- Honest records for an action with a large row wait behind a flood of duplicates for such actions.
- A roster or charter entry judges all open actions in one command. It no longer rewrites them, but is not sliced, since
  that would change where bindings appear in the log.
- A mirror reads one package's build graph under one lock of its own state.

[Confirmations](filtered-confirmations.md) and [the mirrors' reports](shared-release-reports.md) have their own entries.
