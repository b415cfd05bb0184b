# Recovery: a replica that cannot trust its disk

Raft assumes that a replica remembers its vote and every entry that it acknowledged. A wiped disk
breaks that visibly, and a restored backup breaks it invisibly. openraft has no recovering voter, so
recovery runs before `Raft::new`, on every start.

## Options

| Option | Result |
|---|---|
| Trust a disk that looks intact | The model checker loses a committed entry in 10 steps with three replicas. The fault benchmark has it as a planted bug. |
| Rejoin as a learner after every start | Not built. It needs a working majority, so it cannot restart a group that lost power. |
| Copy from a leader with a recovered majority, else from the most advanced of all | Chosen, with the two repairs below. |

The price is availability: after a majority has been down, every replica has to answer, or an
operator has to declare it lost.

## The rule as first designed loses entries

With five replicas: replica 2 votes for candidate 1 in term 2 and loses its disk. It recovers from
leader 0 of term 1 and from replicas 3 and 4, none of which has heard of term 2. Replica 4 then
votes for candidate 1, who wins with the forgotten vote. Leader 0 still commits an entry with
replicas 2 and 3, which the new leader lacks. The model finds this (after about 1.3 million states,
depth first), and only with five replicas: with three, recovery always asks the candidate.

Considered:

- Wait one election timeout before recovering. It is unsafe with paused processes.
- Attach a vector of incarnations to each vote, and let the candidate drop stale votes. Incarnations
  must then be ordered, and a wiped replica has no counter.
- Fences: one random number per replica, replaced when a peer starts to recover, and learned in the
  pre-vote round. A delayed probe only replaces it once more, so no order is needed. Chosen. It
  costs at most one extra election round, and only if a recovery overlaps a campaign.

The second repair came from reasoning, not from the model. Answers are not simultaneous, so one
round over all replicas could meet each holder of an entry just after its own wipe, although only a
minority was lost at any moment. The rule therefore needs two rounds with unchanged incarnations.
Showing it would take five replicas and three restarts, which is beyond the bounds that were run.

## Model

stateright runs the real `plan_from_leader` and `plan_from_all` inside an abstract Raft. Release
build, 8 threads, 145 s in all on a loaded machine.

| Replicas | Terms | Restarts | Distinct states | Result |
|---|---|---|---|---|
| 3 | 2 | 1 | 22,607 | safe |
| 3 | 2 | 3 | 44,813,760 | safe |
| 3 | 3 | 2 | 11,813,069 | safe |
| 5 | 2 | 1 | 9,272,263 | safe |

Not modelled: membership changes, accepted data loss, a crash in the middle of a copy, and a
rollback to any state but the first.

## Resuming without one replica

After a majority outage, four intact replicas of five waited for the fifth. `declare-lost` had to be run on each of them, and
applied to one recovery.

| Option | Result in the model |
|---|---|
| Four of five resume unaided | Loses an entry: it was on the absent replica and on two that were restored from backups, which are a minority. The same trace works whenever two replicas are recovering, and with only one the leader rule already applies. So no further case can resume unaided |
| The declaration as it was | Loses an entry if the declared replica is a paused leader: it still counts the acknowledgement of a replica that has lost its disk since. Found after 16.9 million states |
| Probes carry the declaration, each peer saves it before it answers, and refuses the declared replica until its ballot is another's | Chosen. Safe in 13.8 and 3.5 million states, with the declared replica as the first and as the second candidate |

## Torn or corrupt

Cutting the log at the first bad checksum is right after a power loss, and silently drops
acknowledged entries after a bit flip. "A valid frame follows" does not separate the two, because a
torn group commit can have holes. Each frame therefore records how many entries were durable when it
was written. A flip in the last batch still looked torn, until a second flush recorded the count
([bugs/log/corruption_after_crash_taken_as_torn.md](bugs/log/corruption_after_crash_taken_as_torn.md)).

## A deadlock in replacement

A replica that an amendment added learned its id by a linearizable read of the log. If it was wiped
while all replicas restarted, the others waited for it and it waited for them. The first fix also asked for
`/v1/members`, which a recovering replica serves. That answer is unsigned, and
[one replica could forge it](bugs/log/forged_member_id_blocks_replacement.md), so no replica reads it any more.
