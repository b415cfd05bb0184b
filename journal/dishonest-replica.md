# One replica that lies to its peers

Two earlier entries of the known bugs, both found by reading. All three cases below are now reproduced on the unchanged programs, and stay open.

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

In tests/system/log/one_replica_forks_outside_cosigner.py, aics-witness 0.1.0 cosigns a tree that only the key of `log-3` has signed, and then answers 409 to the real checkpoint.
Hearth's clients still refuse the fork, which lacks a majority. A policy that requires this cosigner gets no new checkpoint.

The cosigner is another party's program, and accepts a checkpoint with any one of the keys that it knows for the origin. So it must know no key that one replica holds, or one origin must
not speak for the whole log.

| Design | Result |
|---|---|
| The cosigner knows only one replica's key | That replica can still do it, and its failure stops the cosignatures |
| A threshold signature (FROST) under one log key | Not built. It needs a key generation among the replicas, a resharing at each replacement, a new field in the charter, and two more rounds for each checkpoint |
| One origin for each replica, and a client requires the cosignatures of a majority of the origins | Not built. A replica could then spoil only its own origin. It needs a third signature from each replica, a majority's worth of lines for each cosigner within the note's limit of 64, new clients, and a new configuration at every cosigner. Old clients would still need the shared origin |

Neither would keep the cosignatures coming: only the leader requests them, and a dishonest leader can stop, as it can stop entries. So both would remove the lasting damage, but not the outage.
