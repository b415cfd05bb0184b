# `large` at full size, after the fixes of the limits

## Questions, written before the runs

One machine of 32 cores cannot hold 10,000 builders, whose hosts needed 145 cores for 2,600 runs a second.

| | Question | Workload |
|---|---|---|
| 1 | Does `large` at scale 1 finish with its three mirrors of 1 Gbit/s, at what p99, and where does its time go? | `generate large --seed 270110202` |
| 2 | What does it cost if a mirror, the planner and the log's leader lose power at peak, and a third of the fleet returns at once? | the same, from the same saved setup |
| 3 | What do the changes to the fleet's waits gain at scale 1? | `generate deep --seed 270110203`, before and after them |

None of these seeds had been simulated or run. The machines and the options are those of [the earlier runs](where-time-goes.md), and each figure is one run.
Steal time was 2 to 61% by machine, and about 15% on most. The driver used the mirrors' real `/health`.

## On one machine first

`large --scale 0.1 --seed 270110201`, with a tenth of the mirrors' links, still collapsed at 5a778f0b: after 790 s it had 18,200 of 20,500 installable packages, at 70 runs a second on full links.
With [the caches' fixes](cache-overload.md) it finished, with a p99 of 654 s against the simulator's 638 s, and no violation. The load average was 110 to 790.

## `large`

It had 92 machines with 387 cores: 80 hosts of 4 cores with 691 processes, replicas of 4, schedulers of 6, mirrors of 7 and a driver of 8. One mirror's disk had 18 GiB, and so smaller quotas.
The build was e42d8f8a with [paced retries](bugs/log/fleet_retries_overload_log.md). It lacks the prefetch, the caches' fetches of delta bases, and the planner's second group of changes.
The setup still used `--share-setup-inputs`, and was not tried without. It took 14 minutes, before the retries were paced.

**It finished with no violation, no election and no change of the planner, but took 3.6 times its limit. The target was twice.**

| | |
|---|---|
| Elapsed | **2,545 s** until 99% of the 200,000 actions were installable, and 3,215 s until all were. 90% of the demand took 1,151 s |
| The limit | **About 700 s at p99**, counted as for `deep`: needed votes (347 s of the whole fleet) and local inputs (88 s), over the online share (62%). That ignores links. The run's 2.41 TB need **1,860 s** on the honest online caches (1,225 MB/s) and the mirrors (75 MB/s). The workload's bound is 388 s |
| Publishing | 11 s. The change's first run started after about 36 s, against a target of 10 s |
| Actions installable: half; 90%; 99%; the last | 896; 2,398; 2,545; 3,215 s |
| Machines that had ended their last run: half; 90%; 99%; the last | 2,535; 2,556; 2,905; 3,215 s |
| Single requests: typical; slowest 1% | fetching a run's inputs 1.3 s; 69 s. A build's end until its record is in the log 76 ms; 8.3 s. A binding until a mirror serves it 66; 629 ms. An install 1.1; 6.3 s |
| Small releases | Accepted in 12 s at p99. Against the idle network they took 1.7 times as long at the median, and **16 times** at p99, where the target is twice |
| Online slot time until 90% | **receiving 45.4%**. Computing 42.0%: needed votes 21.9, votes that compensate for skipped operators 9.2, local inputs 5.6, disputes 2.6, lost runs 1.4, surplus and dissenting votes 1.3. Disk under 0.1%. Waiting 12.6%: for a draw 5.1, for a run after its draw 4.8, with no further run 2.3, between runs 0.4 |
| Runs | 3.3 million, or 17.1 for each action, of which 11.0 were needed and 3.3 compensated. 3,500 a second at 200 s, and 570 to 1,500 from 600 s |
| The nodes until 2,450 s | The planner's thread 0.75 cores, the log's leader 1.9, a follower 1.0, a mirror 2.3. A mirror sent under 3 of its 25 MB/s, and had up to 1.6 GB of memory. Hosts were 26 to 73% busy. Caches sent 2,397 GB in 168 million requests, and mirrors 16 GB |
| From 90 to 99% | Queueing: their chains waited 2,245 s for a first or a deciding run, and built for 108 s |
| Why the last were last | Long builds that started late. The last two chains each had a disputed build of about 150 s, and 550 and 138 s of local inputs. The third waited 2,350 s for runs of a build of 638 s, and lost 35 of its 66 |
| A restored mirror | was healthy 22 to 30 s after its start, against 6 minutes. During the run, two failed `/health` for 16 and 30% of the time; each time that it was read, their copies lagged. The third also had [a bug](bugs/mirror/quota_eviction_fails_health.md) |

### What stands in the way

**The caches' links.** Hosts received 1.0 GB/s on average, and an honest cache that was always online sent about 24 of its 25 MB/s. A run took 730 kB, against 330 kB in `deep` and 87 kB at scale 0.1,
so no miniature showed this. The earlier collapse had hidden it: both runs had about 93,000 new installable packages after 905 s.

A closure has 540 inputs and 8.7 MB on average. These are the bytes of 330 random runs on one machine, after 330 in the setup:

| Inputs | MB for each machine |
|---|---|
| Changed, and the machine never had their base | 71 |
| Changed, and it had the base | 66, or 8 as deltas |
| Unchanged, and it never had them | 18 |
| Unchanged, and it had them | 130 |

A machine received 240 MB. An unlimited input cache would need 155 MB, or 97 MB with every delta. But `--input-cache-gib 60` gives the benchmark's machines 222 MB, which most of one host's 130
had filled in the setup, so they evict inputs that they need again. Under 1% of one sample of responses were deltas. This table is computed, and evictions were not counted.

**The votes.** Even with no fetch and no idle slot, this run's builds would take 1,070 s. A fifth of them compensate for skipped operators, because three quarters of the machines are part-time.

The leads are, in order: place a run where its closure is, among its operator's machines; an eviction order that keeps inputs which many closures share; and deltas. None was measured at this size.

### With faults

This run had 8c8a3c86, so it differs from the first in its code too. **It was stopped after 560 s, before its checker, so it has no p99**, and the target of 1.15 times the first run is not shown.
The mirror's directory was on an ext4 image that was shut down without a flush.

| Time | Fault | What followed |
|---|---|---|
| 180 s | The operators of a third of the machines left, and returned at once 20 s later | Runs a second fell from 2,700 to 1,700, and were at about 2,000 after the return. No election, and no change of the planner |
| 219 to 222 s | A mirror, the log's leader and the planner lost power for 23 to 25 s | One election, within 1.5 s, and one new planner, within 2 s. No interval of 5 s had under 1,400 runs a second. The replica and the scheduler were healthy a minute after their restart |

After 560 s it had 113,400 installable packages, against 111,800 in the first run, with 23,700 open actions against 45,500. Hosts opened about a third as many connections.

**The mirrors' copies nearly stopped, from before the faults.** One mirror had 46% of steal time, applied under 4,000 of the log's 10,000 entries a second, and fell 3.9 million behind. From about 65 s the others copied little,
also from each other: one stored 119,000 uploads and 9,400 copies. All three failed `/health` from 100 s on, so they did not claim to tolerate a lost disk. The restarted one took over a minute to catch up with the log,
and after five minutes was still checking its files, with 4,000 to repair. [Slow peers](slow-peers.md) has the cause and the fix.

## `deep`

Both runs had 28 machines with 104 cores and the same saved setup, and no violation. *After* is 2b82df20, with the prefetch and the fixes of the caches, the mirrors and the planner.

| | Before: 5a778f0b | After | Target |
|---|---|---|---|
| p99; p100 | 504; 905 s | **501; 960 s** | 435; 630 s |
| The limit at p99, counted as above | 295 s | 294 s | |
| Actions installable: half; 90% | 206; 478 s | 205; 477 s | |
| Machines that had ended their last run: half; 90%; 99% | 501; 609; 835 s | 498; 631; 811 s | |
| Fetching a deciding run's inputs: p50; p90; p99 | 70 ms; 1.4 s; 4.7 s | 1 ms; 1.6 s; 6.8 s | |
| A build's end until its record is in the log: p50; p99 | 44 ms; 1.5 s | 72 ms; 1.8 s | |
| Online slot time until 90%: computing; receiving; waiting | 75.0; 11.8; 13.2% | 74.6; 13.2; 12.2% | |
| Sent by caches, and their requests | 155 GB; 7.0 million | 152 GB; 8.7 million | |
| The last chain | a dispute that took 424 s to escalate | 564 s of local inputs | |

**The changes gained nothing here.** The prefetch removed the typical fetch, but slots spend their time in the slow ones, which grew. Their cause was not measured. The earlier run of `deep` received for only 6.7% of the time,
on another seed and other machines. [Prefetching](prefetch.md#what-stands-in-the-way) shows that even no fetch and no lost run would leave about 460 s.

## `deep` at a quarter of the scale

`deep --scale 0.25 --time-factor 0.01 --seed 270110204` ran alternately on 32 idle cores, each build from its own saved setup, with no violation.

| | a58d3112 | 8c8a3c86 |
|---|---|---|
| p99, s | 87.2, 86.3, 87.7 | **138.7, 91.7, 93.1** |
| p100, s | 126, 117, 118 | 165, 133, 125 |
| CPU time for each run, ms | 13.2, 13.2, 13.9 | 18.8, 14.4, 14.6 |
| Slot time in fetches | 16, 15, 16% | 32, 15, 17% |

The host withheld 1,336 s of CPU time from the first run of 8c8a3c86, and under 20 s from the others. **The other two are 5 to 7% slower than a58d3112, where the target is 0.8 times.**
So the prefetch's simulated gain does not show on real processes. Without it, the median p99 is [0.94 times as long](prefetch.md), so it was removed. That build was not timed beside a58d3112.

## The variants

These are simulated means of p99 at 8c8a3c86 over those of a58d3112, on `deep --scale 0.04`. The first eight seeds gave 1.06 to 1.10 for three variants, so those got 32 more. `debian` was not run.

| Seeds | Variants | Standard error |
|---|---|---|
| 8 | `bootstrap` 0.99, `largest-abstain` 0.98, `largest-forge` 1.03, `late-colluders` 1.04, `overlapping` 0.97 | 0.02 to 0.04 |
| 40 | `both-leaders` 0.98, `dominant` 1.00, `returning` 1.03 | 0.02 |
