# Roles that are held by progress, and reads that cannot stop writes

All figures are from one 32-core machine that other work kept at a load average of 120 to 300. They show stalls and
orders of magnitude, and cannot resolve a difference of a few percent.

## One cut link

The election compared only the time since any replica had answered a read. A planner that was cut from the leader kept its
role for ever. By reading, a dispatcher that was cut from the planner either became a second planner with part of the fleet,
or kept its builders and gave them nothing.

| Option | Result |
|---|---|
| Hand over when an append fails | Helps the planner alone, and not a builder or a publisher. Kept as the second defence, for every duty |
| Followers always forward appends | Every hedge to a follower becomes a second copy at a slow leader |
| Followers forward once the leader has failed the client's probe | Chosen. The first append takes about 2 s longer, and later ones one more hop |
| Heartbeats only between schedulers | Two schedulers cannot tell a cut link from a lost node |
| A lease in the log | Adds entries to a permanent log for ever, and needs a quorum |
| Replicas relay signed heartbeats from memory | Chosen. A dispatcher that sees a planner which it cannot reach refuses polls |

The election compares nodes, and has no absolute limit: when the log or the mirrors fail for all, a handover only loses the
planner's state. The start of a planner counts as progress, because a start that outlasts the timeout would otherwise
pass the role back and forth. A killed planner is now replaced after 1.5 s, where a refused connection did it at once.

`hearth-bench single-faults`, two releases during each fault:

| Schedulers | Faults | Longest delay | Its fault |
|---|---|---|---|
| 3 | 101 | 8.3 s | a builder's bytes do not reach its dispatcher |
| 2 | 77 | 9.8 s | the same |

That fault is the worst because the builder loses one poll timeout, is redirected to the same node, and loses another. While
the cut lasts, it loses one more every 20 s. The slowest of 14 consecutive releases took 13.7 s, when healthy ones took 2 to 6 s.

## Status queries

A report takes time linear in the unfinished work, and ran in the queue that also served followers.

| Option | Result |
|---|---|
| Keep the counts and rankings up to date in the state | Costs every append, on every role, whether or not anybody asks. Not built |
| Share one linearizable report among the waiting requests | Built, within a budget for each channel. Alone, it leaves a signature and a read barrier for each poll |
| Hold a watcher's request until the next report | 10,000 open requests, and the client cannot tell waiting from silence. Not built |
| An unsigned recent report, and the replica names the time of the next poll | Built. A wait still ends only on a signed, linearizable report |

So one report still costs more than its answer, but the sum of all reports is bounded.

`hearth-bench overload --build-ms 1000`, with 10,000 watchers of 40,000 packages, in alternating phases. They made 500 polls a
second, and none failed.

| Version | Added cores, five replicas together | Added cores, planner |
|---|---|---|
| A read barrier for each poll | 0.53, 0.78, 0.57 | 0.07, 0.09, 0.07 |
| A barrier only when the report is outdated | 0.20, 0.15 | 0.08, 0.07 |

That is about 18 us of the log and 8 us of the planner's node for each watcher and second. The effect on a rebuild that the log or
the planner limits was not measured to 2%: phases without any load ranged from 193 to 310 entries a second.

A flood of confirmations cost a node its role even with its own queue. Each loaded 16 build graphs under the state's
lock, which stalls the applier. A separate queue does not isolate work that holds a shared lock.

| Flood by 512 clients | Answers/s | Refusals/s | Slowest small release | Notes |
|---|---|---|---|---|
| None | | | 0.4 to 1.1 s | |
| Status, each of another package | 2.7 | 337 | 1.6 s | |
| Reports of the planner, likewise | 1.7 | 363 | 0.6 s | |
| Confirmations, with build graphs | 60 | 150 | 4.1 s | a role was lost |
| Confirmations, with lookups | 817 | 0 | 1.9 s | |
| Polls | 5,400 | 0 | 3.1 s | the queue's limit was not reached |
| The first page of entries, two runs | 316, 481 | 29, 13 | 2.5, 15.4 s | the leader peaked at 830 and 990 MB |

The log of that benchmark is shorter than a page, so the last flood shared the planner's queue, which then served the last
16,384 entries. It now serves the last 1,024. That change was not measured, and a flood of reads of those entries still delays
followers. The limit of 32 full pages did not lower the peak memory.

Offered 60,000 records a second for 8 s, a log that took 14,700 a second at full speed acknowledged all 480,000, with a p99 of
19.9 s. So it served at about its capacity while its clients backed off. Its largest heap was 880 MB, with up to 30,000 open requests.

## Watchers

`hearth-bench overload --phase-seconds 30`, with seven phases of `watchers` between eight without load, on one 8-core machine that also ran
the builds and the watchers. The two rows are from different machines.

| A replica's polls a second | Entries/s without watchers | With 10,000 | Slower by |
|---|---|---|---|
| 100 | 287 (277 to 295) | 280 (272 to 288) | 2.6% |
| 33 | 258 (229 to 273) | 253 (218 to 266) | 1.8%; single phases -0.8 to 6.8%, so not resolved to 2% |

## A late replica

A follower hedged only after 1.5 s of silence, so it stayed with a replica that lagged by any amount, and each append sent the planner back to the leader.
Racing two replicas for each page would double the pages. The follower instead asks another replica for its size twice a second, and moves there for
30 s if its own is 0.5 s behind.

## Three times the capacity

`hearth-bench overload --capacity-factor 3 --build-ms 200 --warm-up-seconds 5 --phase-seconds 15`, with the node on one core. Two runs, on
two 8-core machines. No role was lost.

| Load | Capacity, /s | Answered, /s | Peak, MB | Slowest small release, s | Recovery, s |
|---|---|---|---|---|---|
| Status, one run | 2.8 | 2.8 | 162 | 0.9 | 0 |
| Confirmations | 1,083; 936 | 922; 604 | 236 | 1.4 | 0 |
| Entries | 206; 148 | 203; 161 | 428 | 2.1 | 0 |
| New entries | 2,425; 2,227 | 1,350; 1,703 | 370 | 1.2 | 0 |
| Reports, one run | 1.2 | 1.3 | 155 | 0.9 | 0 |
| Polls | 6,796; 6,115 | 8,964; 8,198 | 376 | 5.9; 44 | 4.8 |
| Bundles, with an unbounded queue | 1,864 | 373 | 773 | 4.1 | 0 |
| Bundles, with 4,096 waiting | 1,294 | 1,195 | 466 | 1.0 | 0 |
| Downloads | 960; 928 | 982; 731 | 480 | 7.2 | 2.0 |
| Downloads from a cache | 670; 551 | 727; 796 | 53 | 9.8 | 1.1 |

A refusal uses the same core, which is the likely reason that cheap reads stay below their capacity. Polls and downloads reached the limit of 16,000 open
requests before three times their capacity. Polls are answered in turn, so a flood by one operator delays the other builders and the planner's own tasks.

`benchmarks/throttle_role.py` on `noop --policy three`, at scale 1 with 100 operators and at scale 0.6 with 30. The machine was itself saturated, which
lengthens the script's pauses to seconds. Neither run had a violation. The figures are entries a second in samples of 5 s or more.

| Role | Before | With a third of its CPU time | The first two samples after |
|---|---|---|---|
| Schedulers | 539 to 1,292; 1,241 to 1,451 | 10 to 620; 73 to 539 | 1,102, 1,828; 931, 1,200 |
| Mirrors, first run | 1,228 to 1,540 | 24 to 1,042 | 77, 885 |
| Log | 774 to 944; 1,460 to 1,630 | 0 to 68; 0 for two of four samples | 2,144, 885; 1,625, 1,961 |

So the log did not keep serving. In the first run its replicas held three elections. In a `deep` run on a machine with free cores, which was stopped before its
checker, the throttled log kept 242 to 257 of 305 to 326 entries a second. Whether only the long pauses stop it is not known.

## Requests whose cost grows

| Role | Request | Grows with | Bound |
|---|---|---|---|
| Log | release status and progress | the backlog | shared; a fifth of a thread for each channel |
| Log | confirmation | was the packages' closures; still the votes on 1,024 actions and the channel's yanks | own queue; the lock is held for one action |
| Log | entries | the follower's lag | pages of 4 MiB, 32 in memory; older pages wait with the queries |
| Log | records, one action | a colluder's records | 16 for each operator and action; pages of 4 MiB; the query queue |
| Log | state | the roster's history, which only curators extend | the query queue |
| Log | revoked keys | was colluders' revocations, up to 94 MB | only the keys that the query names |
| Log | append | the fleet | 1 s of waiting and 32,768 submissions in progress |
| Scheduler | poll | the fleet | 32,768 polls or 64 MiB wait; an abandoned poll is skipped |
| Scheduler | release report | the backlog | shared; a tenth of the driver thread for each channel, and a hundredth for watchers |
| Scheduler | machines | the fleet | shared; a hundredth of the driver thread |
| Scheduler | the list of caches | the volunteers | 1,024 entries, which change at most once in 250 ms for each |
| Mirror | bundle, search | the clients | one for each core, and 4,096 wait |
| Mirror, cache | a slow download, a waiting delta | the fleet | an eighth of the descriptors; a paused upload holds none |
| Cache | a fill | what any reader asks for | [its operator's credit](volunteer-caches.md#who-pays-for-a-fill) |
| Scheduler | node status | the backlog | one at a time, reused for 50 ms |
| Scheduler | a session's snapshot | the node's machines | a busy planner keeps its sessions for 6 s, and its builders while it answers `/health` |
| Scheduler | the planner's repeated items and blob queries | the length of an outage | repeats are dropped from the queues |

## An accepted package that was not installable for 200 s

Two runs of `hearth-bench run` failed so under heavy load, and the failure was not reproduced. One mechanism fits. A mirror read
checkpoints and pages for its evidence with a call timeout of 1 s, which also capped each attempt at 1 or 2 s. It so made no
progress for as long as a replica took longer, and each retry and hedge began at the page's first byte. Only the long poll has
that timeout now, and a response that keeps arriving neither times out nor is hedged.

## Every failure of the scheduler

[Scheduler rules](../docs/scheduler-rules.md#failures) lists the common failures. A builder's poll includes finished
runs whose record is not in the log yet. A dispatcher passes that state on to the planner, and reports its queues every
2 s. Release 0.2.0 also handles these cases:

| Failure | Response |
|---|---|
| A run is queued beside an idle slot, and its operator starts none for 5 s plus 4 times its expected duration | It fails, and is reassigned. Its next attempt may preempt on the operator's other machines. |
| An operator lists a run again, or on another key | The run keeps its age. Only a new assignment restarts it. |
| An operator reports an error of a run that it was not assigned | No other operator's run waits for it. |
| Several machines go offline together | Their runs are reassigned, and count against no operator. While the queues are over half full, a large release's actions with slack may instead wait up to 60 s for them. In the 60 s after a failover, they may wait for any offline operator. |
| A run ends with a host error | That operator waits 1 s, doubling to 30 s. `hearth status` shows the start of the error, of which a node keeps 1,200 bytes. After three for each of a quorum, or for each failed operator if the others have no quorum, the package is `unbuildable`. It is still tried again, on idle slots and reservations, and is `building` while a run has lasted 10 s longer than any that failed. |
| Every builder is offline | Work waits. |
| The planner cannot reach the log's leader | Another replica forwards its appends. |
| The planner cannot read the log, append to it or query any mirror | `/health` fails after 4 s. If another node can, the planner hands over 2 s later. |
| Three or more mirrors do not answer the planner, and fewer are silent to a healthy node | `/health` fails after 4 s, and the planner hands over 2 s later. |
| No live scheduler can connect to a node | If another node is healthy, `/health` fails after 4 s, and a planner hands over 2 s later. No builder is redirected to the node. |
| No scheduler can connect to another, and no builder to the planner | It hands over to a node that builders reach, after 2 s plus 6 s for each node. |
| A node cannot use the log, hears no node that can, and misses some node's heartbeats | After 4 s it refuses polls, so its builders try the other nodes. Their runs continue. |
| A dispatcher cannot reach the planner | It learns through the replicas that the planner is alive, and after 3 s refuses polls, so its builders move to other nodes. |
| Another node takes over from the planner | It has a copy of the estimates. The old node's builders report their runs to the next node. |
| The planner has not reached the end of the log for 4 s | It cancels no run of an action that it has no job for. |

### Limits of polls

| Polls | Limit | Past it |
|---|---|---|
| Over 16 KiB, from one address | 2 MiB are read and verified at a time. A body counts only once it begins to arrive, and for at most 250 ms of reading | They wait, and get 429 after 3 s |
| Of keys that are not delegated, from one address | 500 per second, which get 403 | 429 after 3 s |
| With an invalid signature of a delegated key, from one address | 500 per second, which get 403 | The address gets 429 after 3 s, except on connections whose last poll was valid |
| Of one key | Each has a higher sequence than any of the last 3 s | The first gets an empty response, and further ones 429 after 3 s |
| Of one operator | 16 MiB per second, and each counts as at least 2 KiB | They wait up to 1 s, or get 429 after 3 s |
