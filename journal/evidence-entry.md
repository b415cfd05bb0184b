# Why `Evidence` is self-contained and derived by the log

## Problem

A client judges every action of a build graph: 5,000 actions, each with 8 to 13 witnesses under `default`. It has to know
that each record is in the log, which seed and roster apply, and that the record was its operator's first.

## Options

Sizes are computed for 5,000 actions with 12 witnesses in a log of a million leaves, from the encodings.

| Option | Proved leaves | Size | Trouble |
|---|---|---|---|
| Prove each `Record`, `Schedule` and `Seed` | 60,000 and more | 10 MB of records and about 8 MB of proof | a `Schedule` leaf lists up to 2,000 actions, so one action can cost 64 kB |
| An entry that lists record indexes | the same, plus 5,000 | larger still | the signatures stay in the records |
| An entry with the signatures, appended by the scheduler | 5,000 | as below | one more consensus round trip on the critical path of every dependency level, and an untrusted party chooses between two passing outputs |
| The same entry, derived by the state machine | 5,000 | 7.1 MB measured, with recipes and all proofs | every replica must derive the same threshold |

We took the last. The entry repeats the action and the output once, and adds 68 bytes for each witness. It follows the
deciding record in the same commit, so acceptance takes no further round trip and survives the loss of every scheduler.
Its cost is the constraint in [forgery-risk.md](forgery-risk.md).

The entry is an index, not a verdict. The client recomputes the draw and checks every signature; a test logs entries with
false signatures, and with 50 keys of one operator, and both are refused. What the client does take from the log's
majority is the seed, the roster sequence and that each witness was a first record by a valid key. It would have to take
"first" and "scheduled once" on the same trust from any other format, since absence cannot be proved in this tree.

## A hole in the first format

Single records are still needed for disputes, and for clients whose policy differs from the target. At first such a client
found the seed through any `Schedule` leaf that listed the action. But a `Schedule` entry may repeat an action, and only
the first counts. A scheduler could repeat an action until colluders won a draw, and a mirror could show only that draw.
At 2.5e-3 per draw under `three`, that takes about 400 entries. Each logged record now carries the index of the first
`Schedule` entry (8 bytes), and `a_repeated_schedule_entry_gives_colluders_no_second_draw` keeps the case.

Refusing any `Schedule` entry with a repeated action would have worked too, but two schedulers overlap during a failover,
and each would have had to retry.

## Telling a fork from a bad mirror

A failed consistency proof proves nothing: any mirror can send one, and a client that stops for good on it could be stopped
by anyone. So a bundle states the root of the client's prefix. If the proof is valid for that root and the root differs
from the stored one, the log has signed two histories. Otherwise only the source is bad.
