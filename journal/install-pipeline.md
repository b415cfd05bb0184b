# The cold install

## Problem

The target is a cold install of 1,500 outputs (1.79 GB in 60,744 files, 566 MB as zstd) twice as
fast as Nix 2.26.3, both through a final `syncfs`, in 300 MB of memory. The first client took 2.7 s
and 2.9 GB, and Nix 3.5 s.

The limit is the disk. The client needs about 8 CPU-seconds, which is 0.5 s on 16 cores, but
flushing 1.9 GB takes about 1.0 s, and no byte can be written before the evidence names it, about
0.15 s in. A client that unpacks first and flushes afterwards pays for both in sequence.

## Figures

`hearth-bench install CLOSURE --round-count 1 --client-cpus 16-31`, on an otherwise idle 32-core AMD
EPYC machine with ext4, alternating the versions and Nix (`nix-store --realise` from nginx). Times
are in ms through the flush, for all three runs. "Tuned" is `http-connections = 150` and
`max-substitution-jobs = 128`.

| Scenario | First client (80c6f82) | Client at 7c63a75 | Nix | Nix tuned |
|---|---|---|---|---|
| Cold | 3647, 2681, 2507 | 1721, 1816, 1580 | 3500, 3230, 3700 | |
| Cold, without the final flush | 2761, 1661, 1485 | 1677, 1804, 1115 | 2503, 2334, 2594 | |
| 50 ms per request | 2652, 3077, 3002 | 1942, 1929, 1785 | 10630, 10870, 10820 | 4500, 4640, 4700 |
| 15 honest sources | | 1698, 1598, 1637 | | |
| 15 sources, the first 3 bad | 3059, 3103, 3038 | 1969, 2360, 2320 | | |
| With a waived dispute | | 1578, 1663, 1795 | | |
| Peak memory, MB | 3167, 2681, 2869 | 290, 275, 279 | about 230 | |

The second column includes the fetcher's batches and bounded buffers. Its time without the final
flush includes most of the disk's work, so it is no longer comparable to Nix's.

On 4 cores Nix took 4590, 4350 and 4930.

## What each change gains

A second series on the same kind of machine, at 632c703, with one change switched off at a time.
Runs vary by up to 50%: six more cold installs there took 1553 to 2386, with a median of 1860. So the
client is 1.9 to 2.0 times as fast as Nix, at the edge of the target.

| Variant | Cold install |
|---|---|
| Everything on | 1869, 1571, 1902 |
| No flush during the download | 2276, 2209, 2686 |
| No download before the signatures are checked | 1895, 2270, 2462 |
| 4 runtime threads instead of 16 (no gain, so not adopted) | 1615, 1973, 2213 |
| Everything on, 4 cores | 2864, 2795, 2524 |
| No flush during the download, 4 cores | 3377, 3722, 3323 |

- **Flushing during the download** gains about 0.5 s. A thread calls `syncfs` in a loop, which takes
  the final flush from 1 s to about 10 ms. `sync_file_range` on each file was not tried.
- **Downloading during verification** can gain only the signature checks, at most 0.1 s. The
  measured difference is larger than that, so it is mostly noise.
- **No huge pages** took peak memory from 599 to 751 MB down to about 325 MB on a loaded machine,
  with no measurable change in time. The rest of the drop from 2.9 GB is the fetcher's.
- **A repeated install** first fetched and judged the whole graph again (74, 96, 105 ms). Asking only
  for the release, when the profile has the packages from it under the same policy, gives 45 to 55 ms.

| Other scenario | Three or six runs |
|---|---|
| One small package | 42 to 56 ms |
| Every source bad | refused after 16.6 s |
| One 1.5 GB file | 4754, 1181, 1424 ms, in 82 to 90 MB |
| A 5,000-action graph | 5.0 MB of evidence, 0.7 CPU-s, 300 to 341 ms |

## Where the CPU time goes

A profile of one cold install (63,483 files, 7,600 directories) onto ext4 took 8.8 CPU-s on a heavily loaded machine.

| Part | Share |
|---|---|
| Creating files and directories. A third of it is ext4 skipping recently deleted inodes | 27% |
| `write` | 18% |
| zstd | about 19% |
| BLAKE3 | 3.5% |
| `recv`; futexes; page faults; `syncfs`; setting times; `close` | 1.4 to 2.8% each |
| Listing the trees again to make their directories read-only | under 2% |

Each file takes four system calls: `openat`, `write`, `utimensat` and `close`. So about 70% is work that any installer of this store
format does, and no single item of the rest is over 3%. The second read of the client's state, for yanks, is 144 kB and is not
among the top entries. **Nothing was changed, and the target of 2.5 times Nix is still missed.**

The largest blobs finish last, so we tried writing all of a blob's arrived frames in one step, to give them more than an equal share of
the threads. Four alternating runs on tmpfs, with 16 cores, at a load of over 100:

| Frames in a step, at most | Wall time, s | CPU-s | Voluntary context switches |
|---|---|---|---|
| 1 (kept) | 2.26 to 3.08 | 7.2 to 7.9 | 13,100 to 14,500 |
| 4 | 1.99 to 3.10 | 7.2 to 8.0 | 12,800 to 13,300 |
| 16 | 2.21 to 2.65 | 6.8 to 7.4 | 11,900 to 13,300 |

That is within the noise.

## The roofline on 8 cores

An idle 8-core AMD EPYC virtual machine with ext4 ran the client and the whole network, with a closure of 70,404 files. One install
costs 12.5 CPU-s there: 3.6 in the client, of which 2 are zstd; 5.7 in its system calls; 2.0 in the kernel's flusher and its conversion of
extents; and about 1 in the mirrors. About 0.12 s pass before the first blob request and 0.15 s after the last flush. So the floor is about
1.85 s, and Nix took 3.9 to 4.8 s: 2.5 times Nix is at or beyond the floor. With more cores the limit is the flusher, one kernel thread for
each file system. With no early flush, the final one alone takes 0.8 to 1.1 s, nearly all of it for small files.

Medians of repeated installs from warm mirrors, alternating, each against the same build without the change. Runs vary by 0.15 s.

| Change | Without, s | With, s | Verdict |
|---|---|---|---|
| `sync_file_range` for files of 32 KiB or more | 2.47 | 2.44 | Kept: the kernel's threads need 1.84 instead of 2.04 CPU-s |
| The same for every file; in bursts of 32 | 2.26 | 3.32; 3.95 | Rejected: the writes of small files no longer merge |
| No pause between early flushes | 2.44 | 2.43 | Kept for a flusher that is the limit, which it is not here |
| 250 ms between them | 2.41 | 2.69 | Rejected |
| 2 runtime workers instead of 8, in two series | 2.39; 2.43 | 2.23; 2.35 | Kept, as one for every four cores |
| `O_DIRECT` from 256 KiB; from 64 KiB | 2.41 | 2.53; 2.62 | Rejected: the system time is that of small files |
| `fallocate` from 256 KiB; for every file | 2.41; 2.26 | 2.43; 2.55 | Rejected |
| A pool of 200 frame buffers | 2.41 | 2.45 | Rejected |
| 14 and 8 more compute slots | 2.48; 2.35 | 2.39; 2.29 | Not kept: mirrors and builders share the limit |
| The longest blob first, and 8 frames in a write | 2.58; 2.29 | 2.48; 2.22 | Not kept: 80 lines and more buffers for 3% |

A timeline of one install from new mirrors showed 0.7 s at the end in which only one blob advanced, at 200 MB/s, and a profile showed the
mirrors computing the deltas of a blob's repeated files. An install whose link is faster than the encoder now takes only those that are cached.
With warm mirrors that changes nothing (2.46 and 2.47 s).

`benchmarks/compare_nix.sh` on that machine, with new mirrors for every two installs, alternating:

| | Hearth, s | Nix 2.26.3, s | Ratio of the medians |
|---|---|---|---|
| Reference (3140615) | 3.81, 2.98, 3.20, 3.14, 3.27, 3.35 | 4.01 to 4.77 | 1.38 |
| Before these changes | 3.65, 2.82, 3.51, 3.21, 2.84, 3.32 | 4.22 to 4.80 | 1.32 |
| With the kept ones | 2.36, 2.98, 2.49, 3.31, 2.80, 2.52 | 3.87 to 4.35 | 1.57 |

Peak memory fell from 268 to 301 MB to 244 to 265 MB. **The target is missed on 8 cores.** The comparison does not separate the changes.
