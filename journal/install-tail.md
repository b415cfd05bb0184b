# The slowest installs

## Problem

In `hearth-bench run`, installs through scripted sources had a p50 of 0.6 s and a p99 of 6.2 s. In the crowd, 20% bad sources
raised p99 from 0.5 s to 1.7 s. We assumed one cause, and there were two. All figures are from a 32-core AMD EPYC machine at a load
of 35 to 110.

## In `run`, the client waited for the mirrors' writes

Our first guess was the sources. But 80 installs with a slow and a stalling source had a p99 of 0.6 to 0.7 s on tmpfs, while a run
on disk with no such source had 2.2 s. Timing each phase showed why: the slowest install spent 3.3 of its 3.6 s in `syncfs`, and
the installs after it finished with it. `syncfs` flushes the whole file system, which held the mirrors' unsynced uploads. A faster
rebuild leaves more of those, which would explain why the tag `baseline` looked better. A user meets the same after a compilation.

| Flush of 1,500 outputs (3,000 entries), ms | Idle disk | After 500 to 800 MB of other programs' small files |
|---|---|---|
| `syncfs` above 128 entries | 39, 46, 58 | 1,050, 1,085, 1,092 |
| The limit grows with the dirty bytes of `/proc/meminfo` (chosen) | 44, 44, 55 | 143, 164, 177 |

On `deep` at scale 0.25 on disk, the slowest of 19 installs went from 2.2 and 3.6 s to 0.84 s in one run.

- In a Python trial, always using `fsync` took three to five times as long as `syncfs` when little else was dirty.
- Starting `syncfs` and then racing it with `fsync` was not tried: a process cannot exit while a thread is in `syncfs`.
- **A closure with a symlink still uses `syncfs`**, and so do most real ones. A symlink cannot be opened for `fsync`, and flushing
  its directory covers it only on some file systems.

The flush during a large download still called `syncfs`, and the process could not exit before it returned. That is the likely cause of installs of
600 MB that took two minutes beside compilations. It is now skipped while other programs have more dirty data than the install. With
3 GB of that on a disk of 100 MiB/s, three alternating runs took 31.2, 32.9 and 33.0 s before, and 8.6, 8.6 and 8.3 s after. CPU load
alone did not reproduce it: at a load of 68 on 8 cores, the install took 4 s.

## At scale 1, the installs of `run` saturate one disk with their flushes

With the fixes above, `deep` at scale 1 still had an install p99 of 2.8 to 6.4 s, and `flat` had 0.44 s. The closures differ: with
seed 7001 the three installable profiles of `deep` have 519, 1,194 and 2,978 packages (5, 18 and 54 MB), and those of `flat` have at
most 115. Of 75 installs, p99 is the slowest. Three start each second, so together they create about 4,700 outputs a second on the
driver's disk, if none is cached.

We reduced the workload to the packages of those closures, kept the fleet, the sources and the schedule of the installs, gave every
client an empty store, and timed each phase with temporary instrumentation under `--policy three`. The disk was virtual, with ext4
without a journal. Other benchmarks used it, and the load was 115 to 270. **Each row is one run, so only large differences count.**

| Work directory | p50, ms | p99, ms | Evidence verified | Blobs staged | Flush | Commit |
|---|---|---|---|---|---|---|
| tmpfs | 365 | 1,093 | | | | |
| Disk, at a load of 270 | 4,575 | 18,157 | | | | |
| Disk | 2,508 | 7,024 | 298 (571) | 670 (1,021) | 3,701 (4,812) | 934 (1,756) |
| Disk, always `fsync` | 3,045 | 8,362 | 343 (529) | 2,294 (3,491) | 3,680 (4,174) | 998 (1,261) |
| Disk, always `syncfs` | 1,708 | 26,244 | 242 (520) | 868 (1,391) | 645 (24,365) | 252 (749) |
| Disk, client directories deleted only afterwards | 3,195 | 14,193 | 299 (580) | 767 (6,882) | 4,737 (6,224) | 827 (1,185) |
| tmpfs, with all 60,000 packages in the release | 269 | 721 | 207 (356) | 204 (262) | 64 (102) | 75 (103) |

The last four columns are the median (and maximum) ms of the largest profile. The first two of them overlap. The flush method was
forced with a substitute `/proc/meminfo`.

- **The flush and the commit are about 80% of the largest install.** The driver's blocked threads were in `rq_qos_wait` and
  `submit_bio_wait`. In the runs with a forced method the disk was busy for over 95% of the time, with 14,000 and 17,000 writes a
  second, other programs' included.
- **The time is mostly queueing.** The first install of 1,194 packages flushed in 144 ms, and the median one in 1,519 ms.
- **The scripted sources are not the cause.** The tmpfs runs have the same sources, and in the third row no install found one slow.
- **Neither are cold evidence caches.** With 60,000 packages, the first install of the largest profile had verified its evidence
  after 236 ms. That log had 254,000 entries; a whole run has a million or more, and `default` needs more evidence than `three`.
- **Deleting finished clients is not the cause.** We suspected it, because a run issues 250,000 discards, but deferring the
  deletions did not shorten the flush.
- **Neither flush method is better throughout, so the code is unchanged.** `syncfs` cut the median flush of the largest profile
  from 3.7 to 0.6 s, but it also blocked installs of every size for about 25 s. We did not find what it waited for. The choice
  between them assumes that one client has the disk's whole rate of `fsync` calls, which is false for twelve.

So `install_p99_ms` of `run` mostly measures twelve clients on one disk, whereas real clients have a disk each. The run across three
sites (9.3 and 12.1 s) was not repeated with phase timing. Its clients also shared one machine, and the largest profile alone took
2.2 to 2.9 s there ([three-sites.md](three-sites.md)). Why that client reported healthy mirrors as slow was not measured. One
candidate, from reading `progress.rs`: the hedge interval and the minimum rate follow the typical speed of all sources, which a
near mirror can dominate.

## In the crowd, each stage discovered a stalled source for itself

With two bad sources listed first, medians of three installs, in ms. The honest case took 164 + 301 before and 120 + 152 after, so
part of each difference is the machine's load.

| Bad sources | Evidence before | After | Blobs before | After |
|---|---|---|---|---|
| One silent, one that stalls in mid-response | 873 | 682 | 588 | 101 |
| One that stalls in mid-response, one at 1 kB/s | 901 | 604 | 564 | 143 |

- **Stalls are timed from the last byte.** With fixed intervals, half a response bought a source a second interval. This is the
  change in the evidence columns.
- **A source that was overtaken for evidence is asked last for blobs**, which is the change in the blob columns. It must have taken
  twice as long as the winner, so that an overload does not demote every mirror. Honest sources got 22 requests, as before.
- **A response that is invalid after 8 MiB is dropped.** A padded one used to be read to the limit of 128 MiB, which added about
  0.6 s. This was not timed by itself.
- **Small blobs no longer set the typical rate.** Only slow ones gave a sample, so one could switch off hedging. We found this by
  reading and took it for the cause of the tail, but 60 installs with the old code did not trigger it. Large blobs are requested
  first, so it matters only for a fetcher that lives long.

`hearth-bench crowd --scenario faulty` with eight local mirrors, 8 installs a second for 20 s, alternating:

| | p50, ms | p99, ms | CPU-ms for each install, with the bad sources |
|---|---|---|---|
| Before | 752, 1,124, 1,208 | 1,605, 4,141, 3,535 | 382, 423, 446 |
| After | 421, 686, 585 | 912, 1,333, 1,439 | 341, 352, 332 |

Each stalled source that is listed first still costs one hedge interval of 250 ms. A shorter one would make more mirrors assemble
the same bundle under overload, so it stays.

## The refusal when every source is bad

It took 31.6 s, although the timeout of a source was 15 s. After each response, the race restarted the timeouts of the other
requests, to exclude the time of verification. So the failure of the silent source gave the trickling one another 16 s. The race now
excludes exactly the time in which it was not polled.

That leaves 16 s, and the target is 10. A shorter timeout for all would refuse a mirror whose queue takes its 10 s, and links between
2 and 16 KiB/s. So only a source below 2 KiB/s, which could not deliver blobs either, is dropped after 8 s. Three signs of an honest source
keep the 15 s: a complete response, as from a distant static host; a declared length that is nearly reached; and an answer to a probe
while the request is silent. A bad source can imitate each, and then takes as long as before.

`hearth-bench install --scenario all-bad`, with 20 operators and one mirror, then gave 8,295, 8,303 and 8,367 ms.

Sources that send valid evidence and then stall on blobs still used their timeouts in turn. Shorter ones would fail slow links, so a
watchdog now refuses after 8 s without a verified frame, if every source has been asked and the whole fetch receives less than 2 KiB/s for each
request. Builders do not use it. Three installs each of a 20 MB output from three static hosts, in ms:

| The hosts | Reference | With the watchdog |
|---|---|---|
| send nothing | 13,474 to 13,486 | 8,489 to 8,490 |
| send 1 kB/s | 14,294 to 14,316 | 8,532 to 8,868 |
| stall in mid-response | 13,716 to 14,268 | **10,720 to 10,812** |

The last row is an honest link with a pause until each source has failed once and its retry has stalled too. The first version scaled the
minimum rate by the current number of requests, so the refusal of one range raised the others above it. The count is now the largest seen,
and at most five, because hedges multiply the requests on a slow link. So dozens of trickling requests look like a slow link, and end by their own
timeouts. Behind `tc tbf` at 256 and 128 kbit/s, honest hosts were not refused in 90 and 50 s.
