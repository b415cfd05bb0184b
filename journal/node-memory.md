# Why a node's memory grew with its age

## Problem

In `hearth-bench age` a builder grew from 72 to 208 MB, and a mirror held 1.2 GB on 8 cores and 2 GB on 32. An earlier guess was that blocking
threads keep allocator pages, but limiting how many steps ran at once had changed nothing.

A sampling wrapper around the allocator, which was not kept, gave the live heap beside the resident size:

| Node, 20,000 packages | Resident | Live | Threads | Largest part of the live heap |
|---|---|---|---|---|
| Mirror | 854 MB | 154 MB | 181 | bounded caches |
| Builder | 144 MB | 56 MB | 82 | 47 MB of zstd contexts, one pair for each thread |

So the guess was right, and the remedy was wrong. Tokio ends a blocking thread after 10 s without a task, but it wakes idle threads in turn.
Twenty tasks a second therefore keep 200 threads alive, and their number only ever follows the highest peak so far. In the first run, a
builder that was idle for 10 s fell to 2 threads and 39 MB, and then climbed again with each new peak.

## Options

| Option | Verdict |
|---|---|
| Cap the blocking threads | Not built. One queue would then serve every class of step, and a slow disk would stall them all |
| A pool that wakes the most recently used thread | Not built: a second pool beside Tokio's, which its file operations would not use |
| End a thread after 50 ms without a task, and purge the allocator in every role | Chosen. A task after a pause pays for a new thread |

What still grew in a builder was the index of its inputs, 16 of 23 MB live, at about 700 bytes for each. Only the disk bounded it, so small
inputs could take any amount. It now holds 16,384. An idle builder also kept every closure node of its last rebuild, and frees them after 30 s.

## Results

`hearth-bench age` on an idle 8-core machine, one run each. The figures are for release 100 and release 10,000.

| Version | Builder, MB | Mirror, MB | Replica, MB | Scheduler, MB |
|---|---|---|---|---|
| c2c617e | 72, 208 | 1,255, 1,167 | 279, 245 | 188, 163 |
| Idle threads end; with the sampling wrapper | 32, 38 | 469, 421 | 221, 210 | 176, 144 |
| 3ae930f, with the limit on inputs and other changes | 35, 37 | 404, 370 | 184, 163 | 161, 154 |

## The latency has two modes

A one-package change takes about 31 or 53 ms, at any age. The modes are one checkpoint interval apart, so the likely cause is which checkpoint
first covers the binding. The median of 21 changes jumped between them, and gave ratios of 1.02 and 1.66 for equally flat runs. The benchmark
now compares the means of 100, which gave 1.08. They still ranged from 39 to 57 ms over that run.
