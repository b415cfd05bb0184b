# log/given_up_amendment_stops_recovery

Open, with log/given_up_amendment_stops_founder. After an accepted loss, a replica that holds an amendment which the epoch gives up exits until an operator empties its directory.

**Cause.** [A deliberate rule](../../log-epochs.md): such a replica enters the epoch only if it has signed, or a majority of its own charter has.

**No fix keeps that rule's promise** (by reasoning; nothing was run). In both scripts the replica's charter has five members, and two of them have signed, with the curators and, in one script, a retired key.
Compare a run in which no disk is lost, and those same keys are dishonest. They sign a base that ends before the amendment, and so discard every later entry. The replica receives the same bytes in both runs.
If it enters in the first, two of five replicas and the curators can replace acknowledged entries in the second, and P2 fails for a minority.

| Considered | Why not |
|---|---|
| Count the curators' signatures | Every certificate has them, so this removes the rule. The charter gives the curators no authority over the replicas |
| Enter once a majority of the own charter cannot be reached | A partition looks the same |
| Ask the peers whether they have lost their disks | The two signers say so in both runs |

The exit is the operator's decision. A replica that answers during `--accept-data-loss` is a source and a signer, and needs none.
