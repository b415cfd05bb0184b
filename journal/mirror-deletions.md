# What a mirror needs before it deletes a blob, or calls itself healthy

## Problem

An independent model-run check of a58d3112 lost accepted outputs in nine ways. In each, missing information was taken
for an answer: an incomplete table for "not required", another network's log for "not required", a file for a lasting
copy, a queue without errors for "nothing is missing", and an I/O error for corruption or for nothing.

Two invariants replace those guesses. A deletion needs proof. If every `/health` is 200, any one disk may be replaced.

## Quotas

A charge used to evict at once, in the middle of a page of entries. Now it only adds to the pool, and each update ends
by shrinking the pools, if the table is complete and the process has caught up. A blob that the update has bound is in
no pool by then, so no victim needs a second look. The alternative, checking each victim's final row, would have had to
restore the claims of every victim that stays. Until the mirror has caught up, an upload that does not fit is refused.

One test of a58d3112 waited for the deletion of an accepted output with dissent, which only this bug caused. It now
waits for another output, and requires that one to stay.

## The network of a directory

The table names its network, but may be deleted. A file with the id as its content could be damaged and block a start,
so the id is in the name of an empty file. A directory of a58d3112 gets it if its table agrees or is absent.

## Counting copies

Eviction asked `primary-blobs`, and the handover `blob-states`. Both now ask the former, which excludes variants and
outputs under eviction. A holder that cannot answer it, because it is catching up, counts as silent. Counting it as
lacking the output would start copies at every rolling restart. Eviction asks again after its downloads.

## Health

A copy is overdue after 30 s during which a peer may store the blob. A query that finds no copy resets that time, so a
slow upload from a builder, or a variant that nobody uploads, fails no mirror. The mirror is healthy again once no copy
has waited for 10 s, so a lag near the limit does not flap. Failing at once would fail every mirror throughout every
rollout. The price is that a blob may have one copy for its first 30 s; its builders normally still have it then.

## Variants that no node has

A new table expects every variant in the log's history. The queue takes 1,024 of each operator, and dropped the rest.

| Option | Why not, or why |
|---|---|
| Give up an entry once every peer denies it | Builders would no longer be asked after all mirrors have lost their disks |
| Let the scan wait for free entries | An operator that withholds variants would hold the handover forever |
| The handover asks the peers about the refused rows, and queues those that exist | Chosen. It is one pass over the table, in place of one for each 1,024 variants |

A scan fills only half of an operator's entries, so the history does not block the variants of new records.

## I/O errors

`ReadFailure` in `hearth-blob` has four results ([table](../docs/blobs.md#repair)). `fs_err` hides the error number, and
one `EIO` may be transient, so "unreadable" takes a second read of the whole file. Such a file is moved, and not only
marked, because every role already fetches an absent blob, and a mark would have to survive restarts in each of them.
At first only a mirror's repair queue tried the moved file again, which left out replicas, sources, and mirrors that
are no holders. Now one loop of each role reads the whole directory, for at most 5% of the time, since a bad sector
stalls a disk. Builders' caches and `hearth share` have no such loop, because they hold only further copies.

## A dead peer

A handover still waits without a timeout, since the peer may hold last copies. But after five minutes in which every
awaited mirror was silent, the mirror stops telling the scheduler that it waits, so its lost outputs show as `lost`.
The scheduler still withholds `lost` while a *listed* holder is silent.

## Result

A release of 10,000 synthetic packages of 20 kB on a devnet with three mirrors, run alternately on 32 cores with a load
of over 100. The load hides any difference below about 30%. `/health` was polled five times a second, and always was 200.

| | Seconds until installable | The mirrors' CPU seconds |
|---|---|---|
| a58d3112 | 25, 27, 63 | 35, 32, 42 |
| With these changes | 20, 39, 53 | 34, 44, 45 |

## What remains

- If a burst exceeds an operator's 1,024 entries, the further variants wait for the next scan while `/health` is 200.
- The seeded test in `crates/hearth-mirror/tests/disk_replacement` has no slow links, which would take over 30 s.
  The queue's test covers the lag with a simulated clock.
