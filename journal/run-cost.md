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

## First round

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

### Result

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

## Second round

All figures are from one idle 8-core virtual machine, with the nodes' files on ext4 without a journal. The same binary took
7.7 to 11.1 ms a run there within an hour, so only alternating runs are compared. The binaries had frame pointers.

```sh
hearth-bench generate noop --scale 0.2 --unlimited-links --output-directory noop
hearth-bench run noop --policy three
```

### What limits the rate

The graph keeps about 400 actions open, so the rate is 1,200 runs over the time from an action's inputs to its binding. 5,000 runs/s
need 240 ms. Depth is no limit: 40 levels of an idle chain take 1 s. Eight cores are saturated, so the limits below are computed
from the busy time of each serial resource. None was observed on a larger machine.

| Serial resource | c2c617e | Now | Runs/s that it allows now |
|---|---|---|---|
| The async thread of each of 7 builder hosts, with 80 machines each | 8.6 s | 5.2 s | 4,700 |
| The planner's thread | 5.6 s | 4.5 s | 5,400 |
| One disk for three mirrors: a synced file for each run | | | 3,500 with 8 writers; 5,600 with 32 |

The last row is the rate of a script that writes, syncs and renames small files and syncs their directories.

Three resources near the target, each fed in bursts, cannot reach it together. At c2c617e a host's thread also blocked in `mkdir` and
`rmdir`. In one run the mirrors shed 554 requests, and 2,095 uploads went to a second mirror. With its files on tmpfs, that commit took 8.4 ms a run
directly after 11.1 ms on disk.

### Changes

Microseconds for each run in the functions that a change affects, from two consecutive `perf record -a -g` profiles of the rebuild. Signing
a record, which did not change, took 39 in both. No change was timed in a binary of its own.

| Change | Functions | Before | After |
|---|---|---|---|
| A builder reuses its download directories | creating and removing them | 230 | 0 |
| It pins a closure under one lock, and names only the inputs that it checks | the rest of its executor | 901 | 516 |
| The table of blobs keeps changes in memory until its flush | the table | 383 | 152 |
| Mirrors copy small outputs 16 to a request, from the mirror that got the upload | the client's side of copies | 100 | 18 |
| The same; requests for a missing blob fell from 16,007 to 285 | a mirror's HTTP serving | 361 | 227 |
| Both of those | a mirror's futex calls | 172 | 61 |
| A cache of final derivations, in all 11 followers | reading those rows | 221 | 75 |
| The read buffer of a blob has the blob's size | the scrubber | 31 | 8 |
| Evidence heads come every 50 ms under sustained load | the follower's rounds | 53 | 51 |
| Snapshots every 10 s or 16 MiB, a change made for the log | snapshots of 11 states | 743 | 232 |

Pacing the heads gains nothing here, because a busy log already spaces its checkpoints. It matters for a chain, below.

One cost rose: unpacking in the benchmark's hosts, from 303 to 765 (406 in an earlier profile). Hosts that race to unpack one tree
delete the duplicates, and ext4 without a journal scans recently deleted inodes at each creation, for 444 of that. Reused directories
probably keep those inodes in one group. A real builder unpacks no duplicates.

### Result

Three alternating runs, each checked with no violation. *Now* is afe8477 or just before it, with other changes to the log and the planner.

| | Runs/s | All roles, µs | Builders | Mirrors | Schedulers | Log |
|---|---|---|---|---|---|---|
| c2c617e | 769 to 839 | 7,660 to 8,371 | 2,497 to 2,903 | 2,262 to 2,312 | 1,142 to 1,232 | 1,727 to 1,923 |
| Now | 1,236 to 1,492 | 4,677 to 5,576 | 1,707 to 2,179 | 1,272 to 1,523 | 698 to 787 | 999 to 1,169 |

Both targets are missed. Of 5,670 µs in the last profile, signatures take 590, inode searches in the hosts 510, the mirrors' files 350,
applying entries 320, TCP 305, whole closures 270 and snapshots 230. A run downloads 17 blobs and sends 1.4 polls.

### Options that were not built

**Bundles from `hearth-state`.** The index, its readers and the assembler are about 2,000 lines, but a client runs the same lines against a
static host. Deleting them leaves such a client only the whole log.

| | With the index | From the state |
|---|---|---|
| Mirrors' CPU to append and index leaves | 17 µs of 8,355 a run | at best 0; the state holds neither the leaves nor their hashes |
| A static install of 1,513 actions | 10 MB ([evidence-files.md](evidence-files.md)) | every leaf, about 200 MB there and growing with history |
| That client's CPU | a few lookups for each action | a replay: 105 µs for each action ever built at three witnesses, so 6 s for one collection (computed) |
| Disk, after 5,000 actions | 7.8 MB for all evidence files | `state.redb` is the large copy, at 17.4 MB |

Keeping the index for static hosts and assembling from the state too would add a second assembler and delete nothing.

| Option | Why not |
|---|---|
| A write-ahead file for small blobs, with one sync for many | It would lift the disk's limit, and save at most 350 µs. A power loss could then leave an empty file under a blob's name until the mirror restarts, which [mirror-durability.md](mirror-durability.md) rules out. |
| Tasks as linked graphs | At most 270 µs. A real build checks and mounts its whole closure anyway. |
| Longer idle connections to volunteers' caches | It would help only at the benchmark's time factor. Real runs are minutes apart. |
| mimalloc without purging | Tried once: 10.7 ms after 9.7 ms, which is within the noise. |

### Chains

`generate chain --scale 0.2 --unlimited-links --chain-length N`, with `--policy three`:

| Time to installable | 250 packages | 1,000 packages |
|---|---|---|
| c2c617e, one run | 6.5 s | 33.4 s, under the profiler |
| Now, three runs | 5.2 to 6.3 s | 19.6 to 20.4 s |

The largest cost in the old profile of 1,000 was no closure. Each mirror replaced `head` every 10 ms, and creating the next one scanned the
inodes of the earlier ones: 2.9 ms a run. With this round's first changes, which included paced heads, 1,000 packages took 26.6 s.

Local builds, in CPU seconds of `cargo run --release -p hearth-executor --example measure_chain LENGTH KIND [ROOT]` on tmpfs, two runs each. A build
now mounts the copies that its plan verified, and does not look each up again.

| Jobs | Dependencies | Before: 50; 400 | Now: 50; 400 | Ratio now, where 8 is linear |
|---|---|---|---|---|
| Commands in the sandbox | build | 1.3 to 1.6; 10.5 to 12.5 | 1.6 to 1.7; 12.9 to 13.2 | 8 |
| | runtime | 1.8 to 1.9; 30.8 to 31.8 | 1.8; 28.9 to 29.2 | 16 |
| Synthetic | build | 0.03; 0.43 to 0.45 | 0.03; 0.34 to 0.35 | 10 |
| | runtime | 0.11; 5.4 to 6.7 | 0.08; 2.9 to 3.8 | 43 |

A runtime chain stays quadratic. Build n has n packages under `/pkg`, and each costs a command about 200 µs to check, watch and mount.

## Third round: the fixed cost of a commit

`deep` costs three times as much for each run as `noop`, because its commits are smaller. The leader commits up to 62 times a second
whatever the load. One `strace` of a follower at about 100 runs/s counted, in one second, 257 requests from the leader, 119 attestations for schedulers,
122 `fdatasync`s and 4,381 `futex` calls. A profile with frame pointers of `deep --scale 0.03 --operator-count 64`, during its setup and at a load of 130:

| Share of the role's samples | HTTP server | System calls | Checkpoints' signatures | Attestations' signatures | Seeds | Applying entries |
|---|---|---|---|---|---|---|
| Log | 25% | 15% | 6% | 3% | 6% | 4% |
| Mirrors | 20% | 22% | 13% | | | 7% |

The columns overlap. The work that a record needs is under a tenth of a replica's time, and the rest is spread over hyper, tokio and the allocator with cold caches.

| Change | Effect, by count |
|---|---|
| `NoteKey::verify` remembers the last 64 valid signatures | A mirror checked each checkpoint in four layers, and a follower again for each late signer. Each signature is now checked once |
| The last majority is asked first for an attestation, and the others after 10 ms | 3 requests for each page instead of 5, and 2 for each commit instead of 4 |

Not built: answering attestations and short pages on the async thread, which could read a cold block there; and a longer interval between
commits, which each level of a chain would pay three times.
