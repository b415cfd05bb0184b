# The size of a message follows its reader's needs

**Problem.** Independent tests found eight cases in which one party's entries made another's bundle, poll or response too large or too slow.
The log is never pruned and a poll is repeated, so each failure was permanent.

**Invariant.** The size and the cost of a message depend on what its reader needs, and a sender produces no message that its reader must refuse.

## Revocations and subscriptions

Both were indexed under one key each, so every assembly read all of them.

| Option | Result |
|---|---|
| Not charging the gaps between ranges | Needed, but each bundle would still decode every revocation. |
| One key for each operator's subscriptions | An operator can append millions, and a lookup reads a key's whole bucket. |
| One key for each revoked key, and a radix tree of each operator's subscriptions, in the `Control` index | Built, and removed: a mirror that returned to a58d3112 took the entries for damage, and [deleted its copy of the log](bugs/upgrade/mirror_rollback_deletes_evidence.md). |
| The same entries in a file of their own | Not built. Every reader of static files and every peer would need that file, and a rule for when it is stale. |
| An index in the mirror's memory | Chosen. The writer fills it, and each of its heads refers to it. |

After 390,000 revocations, an install costs a mirror 0.01 s of CPU instead of 0.35 s.

**Cost.** About 30 bytes of memory for each revocation (computed), and each start reads all revocations and subscriptions. A client of a static copy still reads them all, as in a58d3112.

## Records

The log derives a binding from the entries before it, and counts repeated runs only on small rosters. So a client whose policy the target implies
needs neither later votes nor, on a large roster, repeated records.

| Option | Result |
|---|---|
| Omitting all records after the binding | Colluders can append theirs first, and a waiver may name a later vote. A request lists no waiver. |
| Keeping only the repeats that differ in a disputed output | They must be read first, and the colluders' quotas exceed the limit on reads. |
| Deriving the roster's size in the assembler | Chosen. It happens only if an action has a record that is no vote. |

A stricter client gets both, since it counts repeated runs on every roster.

Records that may be useful but decide nothing share a third of the bundle's free space, but only if they do not all fit: always truncating them hid a waived operator's vote. One action's share holds all that 40 operators can append, so `why` shows what it did.

**Still open.** Votes are bounded by the roster and not by the reader: four for each operator and action. A bundle must hold those before a binding, and all of them for a stricter policy,
a named rule or a detailed graph. A waived vote can still be truncated if the bundle would exceed its limit. A minimal proof would need the judge in the assembler, and a confirmation that lists no vote.

## Polls

A response was limited by closure nodes, and a poll by its number of runs. Both now count bytes.
The budgets of 128 KiB take 1 s at the lowest rate that a builder may configure, which is below the 2.5 s after which it counts as offline.
Unanswered runs take the budget first. One that does not fit is listed as active, because a scheduler of any version takes an unlisted run for lost. No format changes.

One task can exceed every budget, so the builder's timeout applies to each chunk. Above 63 MiB the planner reports the action as `unbuildable` with its size.
Sending each recipe once, like a closure node, would raise that limit, but needs a new protocol.

**Cost.** A builder receives large recipes in more round trips. One whose download takes over 2.5 s counts as offline until its next poll, and its run may be repeated elsewhere.
