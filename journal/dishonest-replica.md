# One replica that lies to its peers

Two earlier entries of the known bugs, both found by reading. All three cases below were reproduced on the unchanged programs. The first two stay open.

## A fork

tests/system/log/equivocating_replica_forks_log.py runs `log-3` twice with one key, and lets each of the other two replicas reach only one of the processes. Both sides
acknowledge another entry at the same index, and a majority signs each checkpoint.

**No protocol prevents this while any majority suffices to append**, which [P2](../docs/threat-model.md#promises) and the availability of the log require. Take `2 f + 1` replicas: sets `A` and `B` of
`f` each, and `X`.

1. If `B` has crashed, `A` and `X` must acknowledge an entry `a` at the next index. If `A` has crashed, `B` and `X` must acknowledge `b` there.
2. Now let the messages between `A` and `B` be delayed, and let `X` run the honest program twice. `A` and its clients receive exactly the messages of the first case, and `B`
   and its clients those of the second. So both entries are acknowledged.

Quorums that share two replicas prevent it: three of three, or four of five. The log would then stop with one of three replicas down, or two of five.
Signed Raft messages would prove afterwards who lied, and prevent nothing. A client that sees both checkpoints already stops and saves the proof.

### What the proof covers

A second reading found the two steps sound, and these limits. None was tested.

- **Third parties do not help.** The log must acknowledge while every mirror and cosigner is down, so both runs can delay their messages too.
- **It needs `X` to sign two histories.** Hardware with a trusted counter prevents that with `2 f + 1` replicas, but the threat model trusts no hardware.
- **It needs the partition, and Raft does not.** The proof has one liar *and* `f` replicas that are cut off, which together are a majority. Followers exchange no entries,
  so a lying leader can send `a` to `A` and `b` to `B` while every link works. It can also claim a later log, win an election, and replace acknowledged entries.
  The proof says nothing against preventing that: cross fault tolerance (XFT) is safe with `2 f + 1` replicas unless liars, crashed and cut-off replicas together are a majority.
  It replaces Raft's election by a view change with signed logs and a known bound on delays, so it was not attempted. That case is open, not impossible.
- **Larger quorums are necessary, not sufficient.** Raft's followers would still believe a lying leader's log and commit index.

## A leader that refuses entries

**Fixed:** it can no longer have an admissible entry [reported as refused](signed-answers.md#rejections). Commands retry and exit 4, and builders keep their records.

**Open:** it can keep the entry out. In tests/system/log/leader_refuses_admissible_entry.py, the leader's quota is one byte, and `publish` has no result after 60 s.
That is a delay, with no wrong answer and no loss. These designs were rejected by reading:

| Design | Why it fails |
|---|---|
| The client appends through the followers | They forward to the same leader |
| A follower that finds a refused entry admissible starts an election | It cannot tell censorship from a quota, so any publisher or operator could depose every leader by exceeding its own. And the dishonest replica can stand again at once with a higher term |
| Leaders rotate in a fixed order, and quotas are replicated | That is the view change of a Byzantine protocol, which needs the larger quorums above |

The other operators end it by blocking that replica, after which the remaining majority elects a leader and can replace it.

## An outside cosigner

aics-witness 0.1.0 cosigned a tree that only the key of `log-3` had signed, and then answered 409 to the real checkpoint. A policy that required this cosigner got no new checkpoint.

The cosigner is another party's program, and accepts a checkpoint with any one of the keys that it knows for the origin. So it must know no key that a minority holds, or one origin must
not speak for the whole log.

| Design | Result |
|---|---|
| The cosigner knows only one replica's key | That replica can still do it, and its failure stops the cosignatures |
| One origin for each replica, and a client requires the cosignatures of a majority of the origins | Rejected by reading. It needs new clients, and a majority's worth of lines for each cosigner within the note's limit of 64. The cosigners' state would start again, and old clients would still need the shared origin, with the bug |
| A threshold signature under one log key | Rejected by reading. It needs a key generation among the replicas, a secret share that a lost disk must not lose, a resharing at each replacement, and a new field in the charter |
| **One key for each smallest majority** | Built. It is the threshold design without those four parts |

The key of a majority is `sum(H(keys, key) * key)` over its members' cosigner keys, as in MuSig, so anyone computes it from the charter, and no member can choose a key that cancels the others.
The members sign with `frost-ed25519`, as a group whose threshold is its size. A member's share is its weighted secret key, divided by its Lagrange coefficient. That combination has had no outside review.
The result is an ordinary Ed25519 line over the same text. So clients, mirrors, the published note and the cosigner's state do not change.

A replica commits to nonces only for a tree that it has applied, and uses them once, for that tree. Every majority contains an honest replica.
The leader takes the first majority that commits. It drops a member whose share is invalid or missing for 5 s, and for twice as long at each repetition, unless no majority answers without it.
After a 403 it continues with the replicas of the next earlier charter.

The leader signs this way only for a cosigner that has answered 403 to the plain note. Signing always would have delayed existing cosigners during an upgrade,
by the 3 s timeout of a silent replica whenever the others are too old to sign.

**Cost.** Two more round trips among the replicas for each request to such a cosigner. The cosigner holds `C(n, n / 2 + 1)` keys, and needs new ones when the replicas change.
A cosigner that keeps a replica's own key stays exposed to it, and one that has already signed a fork needs its operator. A dishonest leader can still stop asking, as it can stop entries.
`frost-ed25519` pins `curve25519-dalek` 4.1.3, which `vrf-r255` now uses too.
