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

That is within the noise. Two ideas aim at the disk, which is the limit, and need an idle machine to judge: starting the next `syncfs`
at once if the previous one took over 50 ms, and `sync_file_range` after each large write, which would spread writeback over the
unpacking threads.
