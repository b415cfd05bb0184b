# A roster without its history

`/v1/state` and every bundle held all roster updates, and an update stated capped weights, so one admission rewrote every capped operator (15 kB). After 580 full updates
`publish`, `yank` and `status` failed for good. Each update also named its exact predecessor, so each admission invalidated every other signed proposal.

The trust table says that replicas cannot forge a roster. That rules out the simplest designs. All rejections are by argument.

| Option | Result |
|---|---|
| Replicas derive or attest the whole roster | A dishonest majority could list any operators. |
| Curators sign the hash of the resulting roster | Pending proposals still invalidate each other. |
| A bundle has each operator's latest signed entry | Replicas could omit all honest operators, and the count clause would then need three votes. |
| Curators sign a content hash of the base | Sound, but a reader hashes the whole roster for each change, and a replica must restore old rosters to check a base. |
| **A hash chain that restarts at each snapshot, and a signed base** | Chosen. Checking a base is one comparison. Any later proposal certifies the snapshot, with no further step for curators. |

`roster propose` verifies that chain before it writes a proposal. Otherwise the replicas could have a made-up base signed.

Snapshots are log leaves, so a static mirror needs no state. They follow twice their own size in changes, so they add half to the log's roster bytes, and a first download is at most three times the roster.

## What still grows

- A former operator keeps its name and keys, about 60 bytes. Dropping it would let a replayed admission reinstate it, and old delegations and records would have no name.
- A bundle has the rosters of its own draws. A closure that was built over many snapshots needs each of those once; the client then stores them.
- Against a static mirror, the client reads one index entry for each change.
- Draws under the first format need that chain up to their roster. It ends with the first change.

## Later rosters

A client tried the count clause of every roster after the draw's. Now it tries the roster at each record and binding. That set only grows, so no acceptance is withdrawn, and it has the roster by which the
log bound. Rosters of the first format are all still tried, for results that clients have already shown.

The first version took the last known roster before each record. A source could then omit the deciding roster, and the log would confirm the refusal, because it lists only votes. A refusal now needs the next change too.

A bundle may skip the change that replaced a root key. The client then checks that the key was the operator's at some time. Replicas are trusted for key validity in any case.
