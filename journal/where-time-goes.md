# Where the time goes at full size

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

## What broke before `large` ran

Its setup builds 246,000 packages at 200 times the real speed, so it loads every role more than the timed rebuild does.

| | Symptom | Cause | Change |
|---|---|---|---|
| 1 | On 24 hosts of 8 cores, the log fell from 7,000 to 550 entries a second after 35,000 packages. The hosts were 84% busy, their tunnels were saturated, and one had dropped 8% of its packets | A cache keeps 512 connections, so with 10,000 builders nearly every request opens one, and a cold closure makes about 50 requests. Each host opened 7,000 a second. Also, 384 hosts and 24 machines are multiples of 3, so 8 machines had all 100 caches | In the benchmark: `--share-setup-inputs`, 691 hosts, and 70 machines of 4 cores, which have more tunnels. Hosts were then 22 to 37% busy |
| 2 | 10 elections of the log in 190 s, with no fault. Every replica accepted 6,000 connections a second | A slow leader makes builders ask all five replicas, and above 11,250 connections a replica closed its peers' too after one response | Peers' connections stay open. The timed runs had no election without a fault, before that change too |
| 3 | After 122,000 packages, 2,700 records a second gave under one package a second. 51,000 runs were queued and 200 ran, on 25,000 slots. Actions had 30 to 230 records. The planner's own dispatcher started a seventh as many runs as each other one | **A batch of orders ended at 50,000 closure nodes**, and a session has one batch in flight. The orders to other dispatchers queued without bound, and the planner's memory grew by 600 MB. They ran stale orders, while the planner saw those operators as late and chose more | A batch is sized by its distinct nodes, and is encoded outside the planner's thread. After the three schedulers were replaced in that same setup, it went from 230 to 520 packages a second, and from 24 to 16 entries for each |
| 4 | 7 changes of the planner in 5 minutes, with no fault | Not found. The first three came with the elections of row 2. Its thread was saturated throughout | A planner now logs why it loses its role |
| 5 | A restored mirror reported "checking the blob files" for over 200 s, and the driver gave up after 120 s | It scans 600,000 files, and scans again while it copies variants | The driver waits 600 s, during its replay of the log. The first timed run passed that check with a temporary stand-in for `/health`, and its mirrors were healthy before its clock started |
| 6 | A mirror that was moved to a smaller disk stayed in one transaction for over 40 s | `Pool::shrink_to` reads every operator's account for each claim that it drops | None |

Row 3's comparison is not alternating, and the order of the packages differs between its two periods. With one scheduler, which has no session, the backlog
also ended, but 10,000 builders then exceeded its 15,000 connections.

For row 1, two changes of the product were rejected by argument. One cache for each builder's small inputs would make every cache store nearly every small blob.
At real sizes only 30% of the blobs are that small, and the rate of requests is a twentieth of the rebuild's here.
