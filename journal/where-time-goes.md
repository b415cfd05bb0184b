# Where the time goes at full size

[Later runs](large-rollout.md), in which `large` finished, follow from these.

## Questions, written before the runs

One machine of 32 cores cannot hold these: `large` has 10,000 builders of 9 MB or more each, and `deep` at scale 1 needs about 36 cores for its hosts.

| | Question | Workload |
|---|---|---|
| 1 | Does `large` at scale 1 finish on real processes, and at what p99? | `generate large --seed 901`, with the crowd's packages added |
| 2 | Does that hold across three sites 80 ms apart, with 56 installs a second, while the planner, the log's leader and a mirror lose power at peak and one site is cut off? | the same, from the same saved setup; if that is not possible, `generate deep --seed 902` |
| 3 | Where does the time of the main job go, and how does it compare with 0.1.0 on the same machines? | `generate deep --seed 903` |

All have home links and `--input-cache-gib 60`. None of these seeds had been simulated or run.

The machines were AMD EPYC virtual machines with up to 50% of steal time on single ones. Their traffic passes through a tunnel that uses at most one of
their cores, and a process may hold 20,000 descriptors, against 131,072 under the packaged unit. Builds sleep. Times are at the time factor 0.05 and
the size factor 0.01. Each figure is one run.

## `deep` at scale 1

Seed 903, at 60d45464. It had 28 machines with 104 cores: 16 hosts of 4 cores with 161 processes, replicas and schedulers of 3, and mirrors and a driver of 4.
The checker found no violation. The shares and the steps are the report's [`account`](../docs/benchmarks.md#the-time-account).

| | |
|---|---|
| Elapsed | **501 s** until 99% of the 40,000 actions were installable, and 1,006 s until all were |
| The limit | **About 290 s at p99**, so the run took 1.7 times that. It is the run's own time in needed votes (231 s of the whole fleet) and in local inputs (42 s), over the fleet's online share (94%): a schedule without an idle slot, a fetch, a dispute or a spare vote. The workload's [bound](../docs/benchmarks.md#time-to-installable) for the 76% of scored actions is 176 s, against 481 s measured (2.7 times). At p100 the longest chain on the fastest machine takes 315 s |
| Publishing | 1.7 s. The first action was scheduled after 4.5 s |
| Actions installable: half; 90%; 99%; the last | 190; 454; 501; 1,006 s |
| Machines that had ended their last run: half; 90%; 99%; the last | 479; 838; 956; 1,006 s |
| Single requests: typical; slowest 1% | fetching a run's inputs 17 ms; 3.4 s. A build's end until its record is in the log 28 ms; 582 ms. A binding until a mirror serves it 54; 103 ms. A small release's first run 283 ms and its acceptance 4.5 s at p99. An install 1.8; 5.4 s |
| Online slot time until 90% | **computing 77.9%**: needed votes 52.5, local inputs 9.2, votes that compensate for skipped operators 8.6, disputes 4.3, surplus and dissenting votes 1.7, lost runs 1.5, small releases 0.1. **Receiving 6.7%**. Disk under 0.1%. **Waiting 15.4%**: for a draw 5.4, for a run after its draw 4.3, with no further run 5.1, between runs 0.6. Sending outputs and records takes 1.4% and holds no slot |
| Who waited | The fifths of the capacity, from the smallest operators to the largest, were 4, 3, 5, 9 and 57% idle |
| The nodes until 90% | The planner's thread 0.48 cores, a replica 0.4 to 0.7, a mirror 0.9. A mirror sent 2.9 of its 25 MB/s, and its disk was 16% busy; a replica's was 6%. Hosts were 46 to 74% busy, and 78 to 97% in their worst 20 s. Caches sent 164 GB and mirrors 2.1 GB |
| From 90 to 99% | Queueing. Of their chains' 471 s, 345 s were waits for a first or a deciding run, and 101 s were builds |
| Why the last were last | More work, and slow machines. The last chain had three disputes: 441 s until they escalated, and 283 s of local inputs. The next had a build of 364 s that lost 14 of its 36 runs. The third waited 801 s for one build on a machine of speed 0.72 |
| What stands in the way | The fleet, and no node. The idle slots belong to the largest operators, whose [votes prove little](fleet-account.md#why-a-third-is-out-of-the-planners-reach). The rest is 16% of spare votes and disputes, and 7% of fetches, whose p90 of 1.0 s equals the timeout for a silent cache |

0.1.0 ran beside it on other machines of the same sizes.

| Seed 903 | All: p99 | All: p100 | 90% of the demand | Runs for each action | Mirror egress | CPU of a replica; a mirror; a host |
|---|---|---|---|---|---|---|
| c4c34014 | 555 s | 1,153 s | 253 s | 13.9 | 4.8 GB | 0.73; 1.00; 1.24 cores |
| 60d45464 | 501 s | 1,006 s | 235 s | 12.2 | 2.1 GB | 0.56; 0.87; 1.25 cores |
| That with the change of row 3 below and 8ca03683, later on the machines of c4c34014 | 485 s | 994 s | 234 s | 12.2 | 3.2 GB | |

## `large` at scale 1

Seed 901. It had 82 machines with 342 cores: 70 hosts of 4 cores with 691 processes, replicas of 4, schedulers of 5, mirrors of 7 and a driver of 6. The build was
2200aa59 with 9cc8a937 and the change of row 3 below. **With the workload's three mirrors of 1 Gbit/s it was not seen to finish**: it was stopped after 909 s, still slowing, and before its checker.

| | |
|---|---|
| The limit | 369 s at p99 and 461 s at p100, by the workload's bound for its 158,000 scored actions |
| Publishing | The first run started after 27 s |
| From 30 to 440 s | 2,600 runs a second on 14,000 slots, and up to 20,000 log entries a second, most of them colluders' unassigned records. No election and no change of the planner. The planner's thread used 0.89 cores, a replica 1.2 to 1.6, a mirror 2.4. Hosts were 52% busy. A mirror sent 7 of its 25 MB/s |
| From 450 s | All three mirrors' links were full. The fleet fell to 1,200 runs a second at 570 s, and to 240 at 900 s, with every slot occupied. 93,000 of about 160,000 packages had become installable |
| What machines waited for | Inputs. In 3 s of one host's traffic, 3,169 of 3,476 responses were 202. The planner's thread fell to 0.42 cores, and the hosts rose to 74% from repeated requests |
| What stands in the way | The caches, below |

Not all of that fall is the caches'. Long builds come later, and `deep` too falls to a fifth of its runs a second for a while. A third run from the same setup, with mirrors of 10 Gbit/s,
also had 1,200 runs a second at 575 s, and 131,900 installable packages against 126,500. Whether the first run would have recovered is unknown.

That third run then held 1,200 to 1,800 runs a second, and had 153,000 installable packages at 800 s, against 136,500. From 510 to 1,230 s **each mirror sent 121 MB/s, nearly five times
the workload's link**, and the hosts were 72% busy. It too was stopped before its checker, after 1,630 s and 2.45 million runs, with 21,400 of the 200,000 actions unfinished, so it has no p99.
From about 1,270 s only half of the slots were busy, and the ten packages that `status` listed were all of the first platform. Why that platform lagged was not found. The run had no election and no
change of the planner. One mirror was still checking its files after 385 s.

**The caches.** A builder whose cache is busy or waiting asks one of twice as many, which copies the blob. A cache fills only from caches that precede it in
the blob's order, and otherwise from a mirror. The 100 caches have 150 MB each, 62 are online at a time, and a fifth are faulty. When the first run was stopped, the online ones
replaced a tenth to nearly half of their blobs in a minute.

The first guess was that copies displace the blobs for which a cache is first in the order. 8ca03683 evicted copies first. **It gained nothing and was reverted:** from the same
setup, the links were full after 400 s, and the run had 127,500 installable packages after 582 s, against 127,400 after 586 s. When that second run was stopped:

- the caches held 14.8 GB, but only 2.4 GB of distinct blobs. 84% of the bytes were in blobs with five or more copies;
- of 1,880 requests that one mirror received in 6 s, from about 110 machines, 80% were for blobs that some cache had held for over a minute, and 53% for blobs that five had.

So the fleet has the blobs and does not find them. Whether the first cache had evicted them, had been offline, or had demoted its predecessors was not measured. Two changes
were not tried: a cache asks its successors, without a fill, before a mirror; and a builder's window does not grow on 202.

## Three sites, with a crowd and faults

`large` did not finish in one site, so this is `deep` at scale 1, seed 902, at 60d45464 with the change of row 3 below and 8ca03683. The sites were 80 ms apart, and had two, two and one
replicas, a scheduler, a mirror of 8 cores, 6 hosts and 4 client machines each. The driver had no delay to any site, and was not cut off. The setup had `--share-setup-inputs`.
The clients ran `crowd --scenario faulty` from 10 to 310 s.

| Time | Fault | What followed |
|---|---|---|
| 109 s | The site with one replica was cut off for 45 s | Its scheduler made itself a planner after 2 s, and yielded 3 s after the healing. Its mirror was healthy 10 s after the healing |
| 125 s | The log's leader, the planner and a second mirror lost power for 20 s. That left three replicas, one scheduler and one mirror | A new leader after 0.7 s and a new planner after 0.5 s, by probes every 0.3 s. The replica followed 3 s after its restart, and the mirror was healthy after 28 s |

The power loss dropped the unsynced writes of the replica and the scheduler. The mirror's directory was on a disk that keeps them.

| | |
|---|---|
| Runs a second: before; during the faults; 10 s after | 1,550; 470 to 840; 1,600 |
| Installs | 17,061 at 56 a second. **None failed or was wrong**, in the cut-off site too. By client machine, p50 was 1.3 to 1.5 s, and p99 1.9 to 2.4 s, or 4.0 to 4.5 s in that site. The slowest took 5.6 s |
| The rebuild | **p99 571 s**, p100 1,995 s, 90% of the demand 306 s, 12.4 runs for each action, and no violation. Half of the actions took 234 s, and 90% took 532 s. This seed has no run without faults to compare with |
| Online slot time until 90% | computing 73.2%, receiving 9.5%, waiting 17.3% |
| Why the last were last | More work. The last chain had a disputed build of 575 s, and spent 1,127 s on local inputs |

## What broke before `large` ran

Its setup builds 246,000 packages at 200 times the real speed, so it loads every role more than the timed rebuild does.

| | Symptom | Cause | Change |
|---|---|---|---|
| 1 | On 24 hosts of 8 cores, the log fell from 7,000 to 550 entries a second after 35,000 packages. The hosts were 84% busy, their tunnels were saturated, and one had dropped 8% of its packets | A cache keeps 512 connections, so with 10,000 builders nearly every request opens one, and a cold closure makes about 50 requests. Each host opened 7,000 a second. Also, 384 hosts and 24 machines are multiples of 3, so 8 machines had all 100 caches | In the benchmark: `--share-setup-inputs`, 691 hosts, and 70 machines of 4 cores, which have more tunnels. Hosts were then 22 to 37% busy |
| 2 | 10 elections of the log in 190 s, with no fault. Every replica accepted 6,000 connections a second | A slow leader makes builders ask all five replicas, and above 11,250 connections a replica closed its peers' too after one response | Peers' connections stay open. The timed runs had no election without a fault, before that change too |
| 3 | After 122,000 packages, 2,700 records a second gave under one package a second. 51,000 runs were queued and 200 ran, on 25,000 slots. Actions had 30 to 230 records. The planner's own dispatcher started a seventh as many runs as each other one | **A batch of orders ended at 50,000 closure nodes**, and a session has one batch in flight. The orders to other dispatchers queued without bound, and the planner's memory grew by 600 MB. They ran stale orders, while the planner saw those operators as late and chose more | A batch is sized by its distinct nodes, and is encoded outside the planner's thread. After the three schedulers were replaced in that same setup, it went from 230 to 520 packages a second, and from 24 to 16 entries for each |
| 4 | 7 changes of the planner in 5 minutes, with no fault | Not found. The first three came with the elections of row 2. Its thread was saturated throughout | A planner now logs why it loses its role |
| 5 | A restored mirror reported "checking the blob files" for minutes, and the driver gave up after 120 s | It scans 600,000 files, and scans again while it copies variants | The driver waits 600 s, during its replay of the log. It took 6 minutes once. Two timed runs of `large`, the first and the third, passed the old driver's check with a temporary stand-in for `/health`. In the first, the mirrors were healthy before the clock started |
| 6 | A mirror that was moved to a smaller disk stayed in one transaction for over 40 s | `Pool::shrink_to` reads every operator's account for each claim that it drops | None |

Row 3's comparison is not alternating, and the order of the packages differs between its two periods. With one scheduler, which has no session, the backlog
also ended, but 10,000 builders then exceeded its 15,000 connections.

For row 1, two changes of the product were rejected by argument. One cache for each builder's small inputs would make every cache store nearly every small blob.
At real sizes only 30% of the blobs are that small, and the rate of requests is a twentieth of the rebuild's here.
