# Log epochs: a certificate for each accepted loss

## Problem

After `--accept-data-loss` the log continued under the same identity, in a Raft term whose high half came from a clock. Two histories
could then answer each other, and about twenty fixes each closed one way in which they mixed. Four bugs were open at c4c34014. The
acceptance also ignored the mirrors, so every client that had seen a lost checkpoint refused the log from then on.

## Invariants

1. **Two epochs never exchange a Raft message.** Each is a Raft group of its own. Its *group id* is the hash of its certificate, and
   takes the place of the network id in the peers' encryption and in the vote file. Epoch 0 has no certificate, and its group id is
   the network id, so existing directories are epoch 0 without a migration.
2. **A certificate proves that a majority of its members stores its base.**
3. **A replica's epoch number only rises, and it deletes no log when it does.**

Within an epoch nothing changes: the two recovery rules, fences, declarations and openraft's membership changes stay.

## Rule

An epoch is `(number, nonce, previous group id, amendments, base size, base root, hash and length of the base's commands, its source, signers)`. Its members are the
replicas of the charter that the amendments give. `signers` maps each member that answered to the end of its log and its *outage id*, a random
number that is gone once its disk is lost or Raft starts. So a signed proposal never matches a later outage, although two empty logs end alike. The certificate holds the
signatures of all of them, who must be a majority, and of a majority of that charter's curators (or their threshold, if higher).

1. **Propose.** One waiting replica asks its peers for the ends of their logs. It replays the most advanced log into a scratch index, and
   compares it with each replica's index, which can outlast a damaged log, and each mirror's checkpoint. One that holds more is audited from the first leaf, and becomes the base. Its source blobs are copied too.
   Every member must answer, and every mirror must pass the audit, or be named as lost. The first version skipped an invalid mirror, and so lost the entries of a stopped one whose proxy answered 404.
   It also knew only the mirrors of the genesis after a loss of all disks, so the schedulers and `--mirror` now supply later ones. If two sources contradict
   each other in committed entries, the command names both and fails, and the operator omits one. This step promises nothing.
2. **The curators sign.** Each key stores its last number beside the key file first, and signs only higher numbers. That orders the epochs without a clock,
   also when no replica remembers the previous one.
3. **The replicas sign.** Each stores the base, and checks its hash, the curators' signatures and that its outage id and the end of its log are
   those of the proposal. Only the operator's file or an authenticated peer can ask. It stops Raft, and saves a *promise* before it signs. With a promise it signs only higher numbers, and never runs an earlier epoch again.
4. **Enter.** A replica that receives a higher certificate moves `raft/` to an archive and removes its index. A signer gets the base as its log, and
   counts as an intact disk. Any other replica starts empty, and recovers by the ordinary rules. The members that did not sign are declared lost.
   The replay must give the base's root.
5. **Pass on.** Replicas of different epochs refuse each other, and a replica exchanges certificates with every peer that refuses it, and with the URLs of earlier charters.
   The certificate is a file, so this needs no index, leader or majority.

The curators and retired keys must not take the log, which `Charter::get_authority` denies them. So a certificate that gives up an amendment which the receiver's
Raft log holds replaces its log only if the receiver has signed, or a majority of the receiver's own charter has. With fewer of those signers the receiver keeps its log and
exits, as one commit statement already made it do. With none it ignores the certificate. The first version took the receiver's charter from its index, which lags after a crash.

Two further rules close the other open forks:

- **Founding.** The first start renames the marker to `founded-NETWORK`, beside the key file, and a later marker is void there. A marker is also void if a mirror
  serves a checkpoint of the network.
- **Replacement.** The leader removes a voter only once more of the remaining voters hold the new replica's entry than may then lose their disks.
  In a log of three that is both, which the leader's check of the amendment already asked for, but only by a timeout. The retired replica and one restored disk then never hide the replacement.

## Crashes

| Crash | Result |
|---|---|
| During a proposal, or a transfer of the base | A staged file remains, and nothing else has changed |
| After a curator's counter, before the signature | That number is skipped |
| After some promises | Those replicas wait, and say so. Submitting the same proposal again completes it; a new one takes a higher number. If a majority has resumed without them, the operator gives them empty directories |
| After the last signature, before the certificate is saved | The same |
| While entering | The next `raft/` is built completely under another name, the index is removed, and two renames follow. A start finishes them |
| After one replica has entered | It passes the certificate on, whenever it runs |

The base of a signer is inside the old `raft/`, so the rename that archives it also makes a second entry into the same epoch impossible.

## Model

`crates/hearth-consensus/tests/epoch_model.rs` runs the real recovery rules inside an abstract log, with the old rule and the new. All of it takes 30 s of CPU in a release build.

| Scenario | The old rule | Certificates |
|---|---|---|
| Founders are redeployed beside their keys | found a second log | safe, 505 states |
| A second loss at an earlier clock value | the first history replaces acknowledged entries | safe, 34,874 states |
| Abandoned voters return before the epoch's first entry | both sides commit in that epoch | safe, 359,941 states |
| The same, after a crash of the resumed side | a contact does not stop them | the same run |
| A voter misses a replacement, and another is restored | a second log | safe, 3,750 states |
| A mirror holds more than the replicas | its entries are given up | safe, 200,259 states |
| Two concurrent proposals | | safe, 61,011 states |

It also finds a violation without each of the curators' counters, the promise, the check of the log's end, the outage id, the mirror and the group id. The old rule is
a restatement, because its code is gone.

The model does not cover the summaries between forks of one epoch, uncommitted tails, or a mirror's veto of a founding.

## What remains impossible

Each proof gives two runs in which some replicas have equal files and receive equal messages. They must serve in the first, so they serve in the second.

| The replicas | First run | Second run | Until |
|---|---|---|---|
| A majority of some earlier set of voters, all restored from backups of that time | They restart | The log went on without them | A later member makes contact |
| All founders, with new copies of their directories and no mirror that answers | The first start | A redeployment | The same |
| A majority of voters that signed nothing, or lost their disks since | A minority is cut off | The others have a later epoch | One message from that epoch |

In the first two no one signs anything, so no certificate can tell the two sides apart. The summaries and the comparison of checksums therefore stay, for forks within one epoch.

**Four of five replicas still do not resume unaided.** An entry on the absent replica and on two restored ones is safe today, because the log waits. The four cannot
tell that run from one without the entry ([recovery.md](recovery.md)).

See [numbers without a counter](#numbers-without-a-counter) and [the mirrors as witnesses](#the-mirrors-as-witnesses) for what narrows these cases.

A lost `Schedule` and `Seed` give their action a second draw. Only the curators and a majority of the replicas can cause that, and that majority can already choose seeds.

## Numbers without a counter

A missing counter read as "no epoch yet". After a lost file or a rotated key the new number was too low, and an abandoned epoch replaced the new one.
The files and messages of the replicas are those of a first loss, so the curators' side has to tell.

Now every number is the maximum of the replicas' and the signers' last numbers plus one, and the Unix time in seconds. So either a counter or the clock suffices.

The first fix used the clock only if the counters proved nothing, to keep the numbers 1, 2, ... It wrote a counter of 0 at the founding, put the counter's inode into it to detect copies,
and looked for a change of curators in the history. That change can be in the lost part, and the earlier key then signed epoch 1
([the bug](bugs/log/earlier_curator_key_revives_old_epoch.md)). a58d3112 also refused the longer file. No counter can prove that no other key has signed, so all of that is gone.

| Rejected | Why |
|---|---|
| Refusing until the operator passes `--min-epoch` | After a disaster that number is a guess, and every existing network would need it at its first loss |
| Invalidating a counter when its key signs a change of curators | The change needs only the threshold of the keys, and an earlier release can sign it |
| Deciding when a certificate arrives | A replica that has missed two epochs sees the same certificate as one that an abandoned epoch is about to replace |
| Only a number from the mirrors | The mirrors can be down |

A clock that is far ahead gives a high number, from which the counters and the replicas continue. It blocks nothing: numbers have 64 bits, and `--min-epoch` now takes 48.

### A clock that is behind

If no signer's counter and no answering replica knows the previous epoch, and the clock is below its number, the new number is too low. With a clock an hour behind, the abandoned
epoch replaced the new one on real processes, with and without a mirror. Two rules now apply.

1. The number also exceeds that in the [position line](#the-mirrors-as-witnesses) of each mirror that is read.
2. Without such a mirror no rule can choose the number: every input equals that of a first loss, and the forgotten number can be any. Nor can a replica order the two certificates
   later, because accepting them in the other order, each on a right clock, gives the same files. But it can notice the case. Two majorities of one set of members share a replica, which has signed both
   epochs. If it holds the log of the lower, and the higher does not name that as its predecessor, it keeps its log and exits, and the operator says which was last.
   The higher epoch cannot take in empty replicas without that signer, unless a majority still has its disks, or the operator declares the signer lost.

The cost of rule 2: a replica that is restored from an epoch which it signed, two or more epochs back or abandoned, exits and needs an empty directory if it also signed the current one.

What remains needs all of: no counter, no replica and no mirror that knows the epoch, and a wrong clock. Then a replica that did not sign both epochs still enters the abandoned one and archives its log,
because it sees what a rightly abandoned replica sees. The abandoned epoch can also resume, if the members have changed so that no replica signed both, or each that did has lost its disk again.

## The mirrors as witnesses

A checkpoint's text names no epoch, so after epoch 0 a mirror's history may be abandoned.

- **An accepted loss.** A mirror could replace the uncommitted tail of a Raft log, which holds up to 3 s of acknowledged entries. After epoch 0 any
  contradiction now fails the command. The cost: if the tail is a deposed leader's, the operator must give that disk up.
- **A second log.** The proof above holds only among replicas. In epoch 0 a replica without a leader treats each mirror's amendments as a summary, and waits until the replicas that they add answer
  or are declared lost (`log/restored_founders_ignore_mirror`). That missed a later epoch, and a rollback without any change of replicas (`log/restored_replicas_ignore_mirror`).

So the leader now signs a *position line* into each checkpoint: the epoch's number and nonce, and a committed Raft position that covers the tree. A replica that would resume without a leader
reads each mirror's checkpoint for at most 2 s. It counts if a majority of the replica's charter or a later one has signed it, and one of that charter's replicas the line.

| The checkpoint | The replica |
|---|---|
| Has no valid line, or is of an earlier epoch | resumes |
| Is no larger than the index | waits if the roots differ |
| Is larger, and of the current epoch | waits unless the recovered Raft log holds the position |
| Is larger, and of a later epoch | waits |

It keeps waiting if the mirror stops. A replica with a later disk ends the wait, and so does an accepted loss, which takes the mirror's entries.

| Rejected by reading | Why |
|---|---|
| Replaying the log into a scratch index, to compare the trees | After a crash the index lags, so every restart of a majority would replay the whole log |
| Comparing after the election, when the tail is applied | The new term would already outrank the real log |
| Taking the epoch from the cosignatures' times, or from a leaf after the base | Abandoned replicas keep cosigning, and a repeated submission gives both histories the same leaf |
| The epoch in the text, or a line from every replica | a58d3112 refuses extension lines, and an answer with a third line |

**Cost.** One signature and about 170 bytes for each checkpoint. A silent mirror delays a start without a leader by 2 s in every epoch. A dishonest leader can sign a false position, and so
block a restart after a crash until the operator stops the mirrors or accepts a loss, which then loses nothing. A mirror alone cannot.
A mirror that has followed a second log of the current epoch blocks the first log's restart until it is stopped: nothing in a checkpoint tells which of the two is the fork.

A second log remains possible in these cases:

| Case | Why |
|---|---|
| No honest mirror answers within 2 s (`log/replaced_machines_found_second_log`) | The replicas receive what they do in an ordinary restart or first start while the mirrors are down, where they must serve |
| The mirrors that answer lack the lost entries too | They send what they do when nothing was lost |
| Replicas that an accepted loss gave up still run, and no replica or mirror of the new epoch answers them | They see a minority that is cut off. A running leader does not ask the mirrors, and asking would shorten this only while one answers |
| The mirror's checkpoint comes from a leader of a58d3112 | It has no line. That ends with the first checkpoint of an upgraded leader |
| The mirror is in no charter that the replicas know, or a later epoch has given up an amendment of theirs and a majority of their keys | They cannot find it, or cannot verify its checkpoint |

## The index that was rebuilt in 1 of 71 runs

The output of that run was not kept, so this is by reading. A paused leader has its last checkpoint in flight. The others refused that only while the sender was declared
lost, and its return ends the declaration. A request that arrived just afterwards showed a majority's signatures on another root, which makes a replica rebuild its index.
Now that request fails authentication. The script now always pauses the leader.

## Options that failed

| Option | Why not |
|---|---|
| An epoch for each change of the replicas, with fixed members | It replaces openraft's learners and joint consensus by a pause of appends, and removes no fork: a restored majority has seen no later certificate either |
| An explicit `replica format` step, with disk ids | Every deployment gains a step, and a script that repeats the deployment repeats that step. The record beside the key and the mirrors stop the same accident |
| Counters beside the replicas' keys | Two sets of replicas need not intersect, as founders and their replacements. The curators do |
| Keeping the old Raft log as a prefix | A mirror has leaves and no Raft entries, so two kinds of base would remain, and positions would again be shared by two histories |
| Replicas sign first, curators later | Offline curators take hours. Either the log stays fenced after an abandoned attempt, or it resumes and the certificate then drops what it acknowledged |
| Binding a signer to the end of its log alone | All empty logs end alike, so an old proposal matched again after the next loss. The model has the trace |
| Ending a promise when a leader with a recovered majority answers | One of that majority can sign just afterwards, and complete the certificate |
| Choosing between two contradicting sources by the time of their cosignatures | A clock would decide which history is kept |

**Cost.** An accepted loss replays the whole log once on the proposing replica and once on every member, and copies it to each. With snapshots, the base becomes a snapshot
and the commands after it. Only `epoch/base.rs` knows its form.
