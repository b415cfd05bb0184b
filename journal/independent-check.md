# The independent check

The fault benchmark shares its authors and its libraries with the product. This check was written by a model that wrote
none of the product, from the docs and the wire types, and it uses only the release binary, its endpoints and its files.

## Promises

| | What `tests/promises` demands |
|---|---|
| P1 | Every tree in a store hashes to its name, also after a kill. Each installed output has valid first votes of three operators under the install's checkpoint. The closure is that of the published recipes. A failed install changes no profile. |
| P2 | Each acknowledged record and release is at its index. Every leaf, tile and checkpoint that was served agrees with the final log, and a majority signed each checkpoint. No query hides a record. |
| P3 | Stateless reads never go back, on any replica. A verdict is `accepted` exactly if its checkpoint covers the evidence. A client never refuses what it accepted, or takes an older release as the latest. Replicas and mirrors catch up in 30 s. |
| P4 | Every action scheduled during the run has a verdict 120 s after healing, unless no mirror holds its speculative input. Each binding has three operators, and no operator has two votes. |
| P5 | A mirror serves no frame with a wrong checksum, and a store holds no unaccepted output. After healing, an install succeeds past each of eight bad sources. |

These were tried once, by commands: disputes, failures, waivers, named rules, subscriptions, revocation, stale and
replayed releases, a forked log, loss of all mirrors, a wiped majority, a cache before a corrupt upstream, `fsck`, `gc`,
`rollback`, concurrent installs, bad policies, recipes and URLs, and control characters in names and logs.

## Method

A devnet has five replicas, two schedulers, three mirrors and seven operators. Two publishers, ten query threads, six
clients, a tile reader and a forger with four keys run while one thread for each role kills, pauses, wipes, rolls back or
corrupts nodes. BLAKE3, Ed25519, NAR, recipe and action ids and Merkle roots are recomputed in Python.

One binary with the planted bugs `skip_hash_check`, `stale_pending` and `count_by_key` gave 2 violations of P1, 256 of P3,
33 of P4 and 76 of P5. No planted bug was tried against the P2 check.

Not covered: the draw (seven operators pass by the count clause), one-way partitions, power loss, replica replacement,
TLS and peers.

## Findings

| Finding | Outcome |
|---|---|
| An action scheduled on a losing speculative input stayed pending for good, against P4: 10 in the first run | fixed; seeds 1 and 8 failed before and pass after |
| A recipe could name a source outside the collection, so `publish` put private keys into the log | fixed and rechecked |
| A replica without a majority answered `/health` with 200 | fixed for the leader; reported again for the remaining follower |
| `audit --log` passed a fork of the checkpoint that the client had stored | reported |
| A cache with a directory upstream served no evidence | fixed and rechecked |
| A platform that no operator builds was published and waited forever | fixed and rechecked |
| `status` exited with 4 for an unknown package | fixed and rechecked |
| `fsck` gave a useless hint for a damaged `state` file | fixed and rechecked |
| `status` explained a failed package as a dispute | fixed |
| The docs lacked the draw's algorithm, and a table in `evidence.md` was garbled | fixed |

A wrong turn: after the first finding, the P4 check exempted actions that no release resolves to, because the scheduler's
page did. That weakened a fixed promise, so the scheduler changed instead and the check is strict again. Seeds 2 to 7 ran
under the weaker check.

## Outcome

Fourteen runs of 40 to 120 s on four builds, on a machine at a load of 20 to 125 on 32 cores, had 614 faults, 15,633
acknowledged records, 102,037 queries and 12,741 installs. They showed no violation of P1, P2, P3 or P5, and the slowest
catch-up took 0.9 s. Three showed the P4 finding. With its fix, seeds 1, 8 and 9 pass with no action exempted.
