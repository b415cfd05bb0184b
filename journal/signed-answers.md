# Every answer that decides is signed by a majority

**Problem.** [Attestations](attestations.md) covered less than their readers used. A proxy or one replica could change a release's signer, the records and
revoked keys of `audit`, a rejection, and the promotion checks in a report. The fix had to work during a rolling upgrade from 0.2.0.

| Answer | Now | Rejected, by reading |
|---|---|---|
| A release's signer | `Claim::Receipts` for each signed release, beside `Claim::Heads`. Replicas of 0.2.0 already check it | A new claim of the heads, which needs a fallback |
| Records, revoked keys, build counts | Each replica signs its response, with the type and the code of a relayed one | A claim with the hash of one replica's answer: records change during the call, and values are agreed one by one |
| A rejection | `Claim::Rejections`: each replica screens the submission | The leader's signature, which stops a proxy but leaves the verdict to one replica |
| Promotion checks | The first blocking check is part of the verdict | The whole list, which changes with every build of a large release, so that no two replicas would agree |

## Old replicas

The plan was a version 5 of the rules, whose attested leaf would make the new answers mandatory. It was not built, for three reasons:

- The leaf waits for every scheduler and mirror. Until then, a proxy could still downgrade replicas that are all upgraded.
- It ends the possibility of a rollback, although no rule of the state machine changes.
- An old replica cannot attest "the log has no such leaf", except by a claim that it already decodes.

That claim suffices by itself. A new replica finds one fixed `Claim::Snapshot` true, and an old one signs that it is false. The client accepts a replica's unsigned
answer only with that signature, for a fresh nonce. A dishonest replica gains nothing by claiming to be old, since it could sign the same false answer. So a proxy
controls at most the answers of the replicas that really are old, and no unsigned answer or HTTP status lowers anything.
tests/system/upgrade/answers_during_rolling_upgrade.py runs both releases' commands against zero to three upgraded replicas.

## Rejections

- Replicas compare the kind of a rejection and a subscription's sequence, but not the text, which may differ between releases. A proxy can still change the text of a true rejection.
- A rejection must hold when it is attested. If a later submission of the same batch has made the entry admissible, the client's next attempt appends it.
- A rate limit is the leader's alone, and a missing source depends on the moment. Both give exit status 4, which anyone on the path can cause anyway.
- A change of the replicas is refused if the leader cannot reach enough nodes. Followers do not know that, so they ask the leader, which remembers its refusals. No proxy can forge that one, but the leader decides it.
- A throttled publisher's later batches fail with a missing object. The client takes those for rate limits, or it would upload them to every replica four times a second.

## Deferred updates

Marking the regressions as pending while any update is deferred would be shorter, but would let one channel stall another's promotion. So a report evaluates the rows
that decide, with the function that already evaluates those of superseded releases.

A wrong guess: a row might stay `waiting` because one dependency is open and another has bound `out` but lost a named output. The property test could not produce that
state under version 4 of the rules, where such an output escalates. The code for it was removed.

## Cost

Median of 30 alternating runs of each client, against three upgraded replicas on loopback, on a busy machine. The slowest run is in parentheses.

| Command | Client of 0.2.0 | Now |
|---|---|---|
| `network show`, which reads the heads | 34 ms (56) | 35 ms (168) |
| `audit` of 1 action | 63 ms (114) | 70 ms (98) |
| `audit` of 501 actions | 91 ms (146) | 105 ms (163) |

An append without a rejection sends what it did before. Reports during deferred updates were not timed.
