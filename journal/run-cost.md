# The CPU cost of a run

## Problem

On `noop --scale 0.2 --unlimited-links` with `--policy three`, a run that builds nothing cost about 25 ms of CPU at f65d1ca:
9 in builders, 7 in mirrors, 6 in the log and 3 in schedulers. The target is 4 ms, at 5,000 runs a second.

## What one run took

Counts are from the nodes' metrics during the setup phase of 3140615, and from the code. An action has three runs.

| For each run | 3140615 | Now | Least |
|---|---|---|---|
| Requests for inputs | 16, one for each input that the machine lacks | one for each 96 of them | 1 |
| Polls | 1.9 | the same | 1 |
| Uploads, appends | 1, 1 | 1, 1 | 1/3, 1 |
| Closure nodes encoded, compressed, decoded and hashed | the whole closure | those that the builder lacks | the same |
| Handoffs to a thread to check a real builder's cached inputs | one for each, and one for the size limit | 8, up to 512 inputs | 1 |
| A mirror's handoffs for a small upload that it lacks | 5 | 1 | 1 |
| Its commits | 3 | 1 | 1 |
| Its fsyncs for each file, uploaded or copied | 3 | 2 | 2 |

**Roofline (estimated).** Five HTTP exchanges at about 60 µs for both ends, three signatures at 20 µs and their checks at 50 µs,
one synced file at 200 µs, and a record applied by six followers at 20 µs each, come to about 0.8 ms outside the log.

## Changes

**Closures.** `full-scale-version-2.md` rejected a table for each builder for its memory and its protocol. Both were smaller than
estimated. A scheduler numbers the nodes once for all builders, so a builder costs it one bit for each node, 16 kB at most.
It assumes that a response arrives. A builder that loses one, or finds a node absent, changes an id in its poll and gets
whole closures again, so the worst case is the old cost and one round trip. The planner's sessions use the same code.

| Option | Verdict |
|---|---|
| The builder acknowledges each response | Not built. Two polls are in flight, so the scheduler would keep a set for each unacknowledged response. |
| The poll carries the builder's bit set | Not built. 7.5 kB for a collection, signed, on the uplink of every poll. |
| Ids cut to 8 bytes in place of indexes | Not built. A publisher could find a collision and stall another channel's build. |
| Nodes linked as a graph, so that a task holds only its direct inputs | Not built. Encoding the indexes is now 2% of a scheduler's samples, and decoding them 2% of a builder's. |

A run therefore still follows one pointer for each node of its closure in each role. A real builder also reads the metadata of
each mounted input before and after the build, which is what makes a damaged input void the run.

**Small uploads.** A body of up to 16 KiB is read first, so it needs no reservation of disk space and no commits to make and release one. A lock for
the blob's shard makes concurrent vouchers write it once. Packing small blobs into one file would save the file and both fsyncs, but static hosts
serve the directory as it is.

**zstd contexts.** Creating one for each poll response took 5% of a scheduler's samples and 2% of a builder's.

**Chains of local builds.** Before any of them ran, each build planned every missing one below it, which took cubic time if they were
runtime dependencies. Each also verified every indirect local input, and listed the whole store. The table has the CPU time of
`LocalStore` for synthetic jobs, in a debug build, one run each. Its first row already has the last two repairs.

| | Build dependencies: 50, 400 | Runtime dependencies: 50, 400 |
|---|---|---|
| Each build plans those below it | 0.21 s, 3.5 s | 0.69 s, 108 s |
| Each is planned once | 0.24 s, 2.6 s | 0.46 s, 21 s |

A chain of runtime dependencies stays quadratic, here and on builders, because build n mounts n trees and checks each of them.
Mounting only the direct inputs of synthetic jobs would make the benchmark linear and no real build faster, so it was not done.

## Result

Microseconds of CPU for each run, on a machine with a load average of 100 to 200 and the nodes' files in memory, one run each.
Its delays cause hedged runs, so the counts differ and the rates mean nothing. The changes were not timed one by one, and the later
rows include the batched downloads that came with volunteers' caches.

| | Builders | Mirrors | Schedulers | Log | All | Runs |
|---|---|---|---|---|---|---|
| 3140615 | 7,708 | 5,610 | 2,589 | 5,825 | 21,731 | 38,693 |
| With batches, closures, small uploads and grouped checks | 2,736 | 2,851 | 1,657 | 3,460 | 10,704 | 25,026 |
| Also reused zstd contexts, and hosts that index only direct inputs | 2,725 | 2,867 | 1,658 | 3,390 | 10,639 | 24,950 |

None of these changes touches the log, whose figure fell by 42% too, so the load may explain much of each difference. The last
row shows no gain beyond the noise. The target is missed by a factor of 2.7.

## What remains

Shares of each role's samples during a rebuild on a saturated machine, with its files in memory:

| Role | Largest parts |
|---|---|
| Mirror | HTTP serving 26%, snapshots of the log's state 11%, applying entries to it 10%, applying them to the table of blobs 9%, copies 5% |
| Scheduler | polls 27% with 8% for signatures, applying entries 15%, planning 12%, snapshots 8% |
| Builder | pinning and fetching the closure 30%, polls 12%, the benchmark's proxies 6%, signatures 5% |

Three mirrors and three schedulers each apply the whole log, and the planner does so on its only thread.
