# The log's cost for a record and for a run

## Problem

The log took 35,000 to 39,000 records/s with an acknowledgement p99 of 220 to 270 ms at 25,000/s, against targets of 80,000 and
50 ms. It also cost 6 ms of CPU for each no-op run, against about 1 ms. **All three targets were still missed** by the changes here.
[log-state-thread.md](log-state-thread.md) continues, and replaces the prefetch.

Wall times below are from an idle 32-core EPYC with five replicas on one disk. Profiles are from one at a load of 180 to 350,
and give proportions only. The reference, 3140615, predates the odds rule and trust domains, so every other row also
includes those and the other changes of that day.

## Counts and roofline

| For | Work over five replicas | CPU |
|---|---|---|
| A record | 5 signature checks in batches, 11 decodings and 5 encodings of its action's row, 5 leaves | about 55 us on each replica |
| A binding | on each replica 3 reads of redb (package, spec, producer), 6 row writes, 2 `pread`s for each witness | about 75 us on each, all serial |
| A commit | 4 appends, 4 commit notifications, 5 fsyncs, 5 wake-ups of the applier, one page for each follower of the log | about 5 ms |
| A seed | 4 requests, 5 proofs, 15 proof checks, and a commit of its own | about 3 ms and the commit, estimated |
| A checkpoint | 8 or more requests, 10 signatures, 48 or more checks | about 5 ms, estimated |

At 280 us a record, 32 cores allow 114,000 records/s. The leader's serial part is tighter: applying took 15 us a record and
screening, which excludes it, 3.4 us. That allows 54,000/s, and 80,000/s needs 12.5 us. The benchmark shuffles records in
windows of 50,000, so most bindings come at a window's end, where the applier is saturated even at 25,000/s. That is the
likely cause of the p99.

A no-op rebuild is the opposite case. Applying was 4% of the replicas' samples and records' signatures 2%. The rest was the
fixed cost of up to 250 paced commits, 100 seeds and 50 checkpoints a second.

## Fewer commits

A longer fixed interval would slow a chain of single builds, and the rate of submissions does not tell a chain from a rebuild.
The number of open actions does, so the interval follows it, from 2 to 16 ms. Seeds now wait for the same commit, which is why
the floor fell from 4 ms. Checkpoints are five intervals apart. Actions that stay open for long, such as unbuildable ones,
also lengthen the interval, which a chain notices only after a second of continuous commits.

`generate noop --scale 0.1 --unlimited-links` and `run --policy three`. The middle rows are single runs with a floor of 4 ms.

| Version | Log, us a run | Mirrors, us a run | Runs/s |
|---|---|---|---|
| Reference, four runs | 4,950 to 6,010 | 4,340 to 4,990 | 685 to 817 |
| Longer intervals of commits and checkpoints | 2,860 | 3,740 | 785 |
| And seeds in the same commits | 2,050 | 3,450 | 913 |
| And 4 runtime workers instead of 32; not adopted | 2,260 | 3,580 | 835 |
| As committed, with the cache below; three runs | 2,060 to 2,410 | 2,970 to 3,360 | 1,045 to 1,161 |

A level of `chain` takes 22.9 to 24.3 ms, and took 26.1 to 26.3. Most of the log's remaining 2.4 cores should not depend on the rate
of runs, but no higher rate was measured.

## The disk was not the limit

I first blamed redb: keys are hashes, so a snapshot writes a page for each changed row. `hearth-bench log --latency-seconds 6`,
one run each, before the cache:

| Version | Records/s | p99, ms | Written, GB |
|---|---|---|---|
| Reference | 43,100 | 134 | 5.0 |
| Reference on tmpfs | 49,400 | 129 | |
| A snapshot every 250,000 row writes instead of every second | 43,600 | 153 | 5.0 |
| The same on tmpfs | 46,000 | 129 | |
| And an `fdatasync` every 512 rows and 8,192 leaves | 40,000 | 248 | 6.2 |
| The same every 128 rows and 2,048 leaves | 42,700 | 277 | 6.0 |
| 512 rows, with a snapshot every second | 41,200 | 177 | 9.6 |

None was adopted. lsm-tree 3.1 was read and not tried: it holds the lock that reads need across a commit's fsyncs, and does not
check its manifest's checksum.

## A cache of decoded actions

The state keeps the actions that records arrive for decoded, with their specs and signatures, in two generations of 16 MiB. A
replica loads the missing rows of a batch of 128 records or more on all cores. The same commit updates the set of open actions only
when a status changes, hashes rows with foldhash, and screens a round under one lock. These were not measured apart.

`hearth-bench log --levels 50`, three alternating runs, with the audit and no violation:

| | Reference | With both changes |
|---|---|---|
| Records/s | 44,500 to 46,000 | 43,600 to 47,700 |
| Acknowledgement p99 at 25,000/s | 125 to 194 ms | 53 to 81 ms |
| Its p50 | 19 to 24 ms | 24 to 30 ms |
| Visible on every replica, p99 | 167 to 208 ms | 143 to 158 ms |
| A follower's CPU for a record | 49 to 52 us | 60 to 65 us |
| A replica's heap | 366 to 381 MB | 398 to 468 MB |
| The audit, records/s | 59,100 to 62,800 | 49,900 to 56,000 |

From the profile I predicted 90,000 records/s. That was wrong, and the new version has not been profiled. The cache was kept for
the p99. Its costs are about 30 MB in each role that follows the log, and about 10 us a record at full speed, which I attribute to
rayon's 32 threads waking for each batch. What to try next: profile the leader's applier on an idle machine, give it one thread of its
own, prefetch on a few threads and outside the write lock, and build curve25519-dalek with its `avx512` backend, which is chosen at
run time and needs a `--cfg` for the whole workspace.

## A chain of 1,000 packages

Its cause is not in hearth-state. On a devnet of f65d1ca under load, chains of 250 and 1,000 packages with runtime dependencies cost
the replicas 20.0 and 78.3 s of CPU, the mirrors 7.9 and 32.8 s, the schedulers 1.9 and 8.2 s, and the builders 7.6 and 25.8 s. They
took 16 and 78 s, and with build dependencies 15 and 52 s. A factor of 8 did not reproduce.
