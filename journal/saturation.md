# Saturation

**Problem.** [Slow sources](slow-sources.md) removed the duplicates that followed a pause, but nothing measured a lasting overload with the product's clients.
Mirrors refused no bundle and no upload on a full link.

[`hearth-bench saturation`](../docs/benchmarks.md#saturation) now measures it. The targets are 85% of the capacity during 60 s at twice and four times that, with no exit and no election,
and a latency within twice the undisturbed one once the backlog has drained.

## Results

Each figure is from one run, on 32 shared cores at a load average of 60 to 380. "Before" is the same build with `--one-address` for installs, and a build without the limit for uploads.
No server exited, and no install was wrong. Throughput is a share of the capacity. It exceeds 1 where the few clients that measure the capacity leave gaps.

| Load | Capacity, per second | 2x | Its drain | 4x | Its drain | Failures at 2x; 4x |
|---|---|---|---|---|---|---|
| Downloads, unchanged | 14.6 | 1.14 | 102 s at 1.11 | 1.05 | **none in 900 s**, when the run was ended | none |
| Installs, before | 2.4 | **0.30** | 185 s at 0.97 | **0.05** | 157 s at 0.94 | 77; 446 |
| Installs, without the rule on the peak rate | 2.5 | 1.07 | 97 s at 1.17 | 1.07 | 287 s at 0.97 | 0; 166 |
| Installs | 2.6 | **0.83** | 158 s at 1.04 | **0.62** | 376 s at **0.84** | 0; 296 |
| Through a cache, without that rule | 1.0 | 0.98 | 144 s at 1.02 | 0.95 | 370 s at 0.96 | 0; 48 |
| Through a cache | 1.0 | 0.87 | 170 s at 1.00 | **0.67** | 390 s at 0.94 | 0; 69 |
| Uploads at 0.5 MB/s, before | 6.7 | **0.33** | none in 360 s, at **0.20** | **0.10** | | none; they retry |
| Uploads at 0.5 MB/s | 6.9 | 0.85 | 221 s at 0.91 | | | none |
| Uploads | 13.8 | | | 0.85 | **none in 960 s**, at **0.38**, and then **0.13** | none |

| Load | Undisturbed p50 / p99, s | After 2x | After 4x | A pause drains in | After it |
|---|---|---|---|---|---|
| Downloads | 0.18 / 0.98 | 0.20 / 1.3 |  | 12 s | 0.19 / 1.2 |
| Installs | 1.2 / 1.9 | 1.4 / 2.4 | 1.8 / 3.1 | 14 s, 4 failures | 1.5 / 2.7 |
| Through a cache | 0.94 / 1.45 | 1.3 / 2.5 | 1.5 / **3.0** | 9 s, 2 failures | 1.2 / **3.0** |
| Uploads at 0.5 MB/s | 0.38 / 1.3 | 0.43 / 1.5 | | 21 s | **2.1 / 14** |

Appends and polls are **not shown** to meet the targets. A CPU quota is no fixed capacity on this machine: appends once reached only 0.45 of it while 0.6 was offered, with no disturbance.

| Load and quota | Seen |
|---|---|
| Polls, 10% | 980 and 1,090 a second at about 1.3 and 2.5 times that rate. No election; a pause drained in 7 s |
| Polls, 20%, two runs | after a pause, 0.55 to 0.75 with a scheduler at its quota, and no drain in 70 s. A third run reached 0.19 at 2x while the benchmark itself was starved |
| Appends, 25% | 1,280 a second at about 1.1 times that rate, and 820 at 2.2 times, with no election. After a pause, two elections and a drain of about a minute |
| Appends, 20%, three runs | 0.57 to 0.69 after a pause; 0.57 and 0.09 at 2x, the second with one election |
| Appends, 5% | 28 elections in seven minutes. The quota probably stops a leader for longer than the election timeout |

`crowd --scenario live` ran at 2 installs a second for 80 s, with 1,500 blobs: of 173 installs none failed and none was wrong, and 8 were refused for the yank. The median took 0.9 s and
the slowest 4.9 s. The clients and bad sources took 0.28 s of CPU time for each install, so 56 a second need about 16 idle cores besides the nodes.

Later runs, at a load average of about 30:

| | |
|---|---|
| `crowd --scenario live` at 56 installs a second for 120 s | Of 6,842 installs none failed and none was wrong, and 364 were refused for the yank. p50 was 0.37 s, p99 2.9 s and the slowest 4.0 s |
| Polls, 20% | 0.90 at 2x, with no election. The backlog had not drained when the run was ended, 160 s later |
| Appends, 20% | **0.51** while 0.6 was offered, and **0.72** at 2x, with no election. The backlog had not drained 140 s later. The quota makes heartbeats miss their 100 ms |

## The limit of clients

Equal transfers that share a link all finish late: at four times the capacity, 8% of it completes even if no byte is lost. Then they fall below their minimum rate, and are lost too.
So a full link must keep new work waiting. `ClientLimit` reuses the probing limit of [downloads](congested-mirrors.md), with these differences.

| Rule | Reason |
|---|---|
| It counts addresses | One install has up to 128 connections, and one client must not make others wait |
| It applies only within 10 s of a rate of half the day's peak | Five addresses that trickle would otherwise hold an idle mirror at its least limit |
| An install is deferred at its bundle, never later | A refusal in the middle wastes what it has received |
| Only a client that sends `Hearth-Deferrable` is deferred, and it omits that after 120 s | An earlier client gives up after four retries. A deferral must fail no install that would have succeeded |
| The status is 425 | A proxy's 429 keeps its timeout of 13 s |
| Only authorized uploads count | The first version counted requests before their signature was checked, so that anyone could have kept builders out. That was found by reading |
| An operator that was refused for 120 s or more starts one upload | Colluders could take every admission that follows a gap |

**Not taken.** Counting bundles in the limit of downloads would let slow readers of bundles delay others' blobs. A queue on the server holds a client beyond its timeout. Holding an
upload with an empty range makes its builder ask twice a second, which fills the link.

**Wrong guess.** A shared link seemed to waste no upload, and to suit sizes with a long tail, so uploads were at first to get no limit. The drain at 0.20 refuted that.

**Cost.** Each download of an install and each chunk of an upload takes one more lock. The capacity for installs was 2.47 a second with the limit and 2.43 without.
A source that lies can delay a refusal by 120 s if no other source answers, as it already could for blobs.

## Uploads after the fix

The collapse after 4x had [three causes](bugs/mirror/overload_of_uploads_never_drains.md). Each figure is one run, and the last two ran side by side.

| Build | Load average | 4x | Its drain |
|---|---|---|---|
| Before | 100 to 300 | 0.67 | **none in 500 s**, at about 0.67 |
| After | 370 to 510 | **0.43** | 633 s at 0.94, then p50 0.19 s and p99 1.2 s |
| Before | about 140 | 0.59 | |
| After | about 140 | 0.87 | |

On the starved machine the links were congested for 100 s before they recovered. Why the limit fell so slowly there is not known.

## What stands in the way

- **Downloads after 4x** had not drained in 900 s, where 400 s would do. That run printed no figure for the phase, so a single late operation would look the same.
- **Installs at 4x fail after 120 s.** The backlog is 180 s of work, and its last attempts cannot be deferred. A longer timeout would let a lying source delay a refusal for longer.
- **Installs at 0.83 and 0.62.** The cause is not known. Those runs differ from the ones at 1.07 in the rule on the peak rate, and in a pause that came first. A run with the rule and no
  pause completed 2.5 a second, and 0.85 through a cache, at a little over twice the link's capacity. An idle machine would tell the two apart.
- **Clients behind one address**, such as a reverse proxy's, and earlier clients get the figures of "before".
- **A pause of 10 s fails installs**, because a silent source has 8 s. That timeout is a promise.
- **Uploads stay near 0.85.** By arithmetic, the refused requests of 400 builders take up to a sixth of these small links.
- **Uploads after the pause** were slow while the machine's load rose above 300. That run was not repeated.
- **Elections during uploads.** The run without the limit counted seven, of the log or the planner, the run at 2x none, and the collapsed drain after 4x one.

## Slow readers

Blobs keep an eighth of their memory for small responses. That cannot separate bundles, which have one size for slow and fast readers. So the eighth is for
answers that may be ended: when it is full, a new one ends the slowest that is over 1 s old. An answer in the other seven eighths is never ended, so a crowd of honest
slow clients finishes as before. Spilling to disk would have needed its own bound, and assembling an answer again needs a snapshot that may be gone.
