# The memory of an idle builder

The target is under 20 MB resident for a connected builder with no work. An earlier measurement gave 27 to 31 MB. After a
real build it was worse, 43 to 54 MB, because the process kept most of its peak.

## Method

`hearth devnet up --operators 3`, then `RssAnon` and `RssFile` from `/proc/PID/status` of the three builders, in MB, on a
loaded 32-core machine with Linux 7.3 and ext4. "After a build" follows two command jobs, of which one writes a 47 MB output
and the other reads it. The connections are plain HTTP, so no TLS roots are loaded.

An idle builder has one thread, and holds the charter but no roster. Just after start-up its private memory is 1.9 MB. The
rest is memory retained after work, and the program's own pages.

## Private memory

| Change, each on top of the one before | Idle for | After the sample collection | After a build |
|---|---|---|---|
| None | 20 s | 11 to 18 | 23 to 34 |
| `mi_collect` every 5 s | 20 s | 3.0 to 4.2 | 21 to 22 |
| The pool of frame buffers is emptied too | 20 s | 2.8 to 3.5 | 7.9 to 8.4 |
| zstd allocates through mimalloc | 40 s | 3.1 to 3.6 | 3.5 to 4.3 |

- mimalloc purges expired pages only when it frees another, so the time of the purge depended on later traffic. With no
  change, 40 s of idling gave 3.1 to 4.5 MB after the sample, and still 23 MB after a build.
- `MIMALLOC_PURGE_DELAY=0` alone gave the same as `mi_collect` (2.9, and 21 to 23). It was not chosen, because it costs a
  system call for each freed page during a download.
- The pool holds up to 24 frames of 512 KiB.
- Each blocking thread has a zstd context of up to 1.3 MB, which stayed in its glibc arena after the thread had exited.
  `malloc_trim` changed nothing (7.9 to 8.9).

## The program's pages

Every role is in one binary with 25 MB of code. The kernel maps at least 64 KiB around each fault, so 15 MB of it counted as
resident. These pages are shared and reclaimable, but the target counts them. Their number also depends on the page cache:
it is about 3 MB higher for a binary that was just written ("warm") than for one that is read from disk, as after a boot.

| Release profile | Binary | Total after a build, warm | Cold | Clean build, CPU minutes |
|---|---|---|---|---|
| Default, before the changes above | 45 MB | 43 to 44 | 40 to 41 | 22 |
| Default | 46 MB | 24.6 to 25.3 | not run | 22 |
| `codegen-units = 1` | 33 MB | 19.0 to 20.6 | 17.6 to 18.3 | 16 |
| Fat LTO, one unit | 30 MB | 21.1 to 23.0 | 17.3 to 17.9 | 19 |
| **Thin LTO, one unit** | 34 MB | **19.6 to 20.1** | **17.1 to 17.9** | 19 |

The user CPU time of the nodes for 2,000 packages with no build time, in seconds, over alternating runs:

| Release profile | Runs | Five replicas | Scheduler | Three mirrors | Five builders |
|---|---|---|---|---|---|
| Default | 8 | 4.0 to 5.9 | 0.67 to 0.84 | 2.1 to 2.6 | 5.9 to 8.8 |
| `codegen-units = 1` | 4 | 4.4 to 5.4 | 0.74 to 0.77 | 2.4 to 2.5 | 6.4 to 7.6 |
| Fat LTO, one unit | 8 | 3.4 to 5.2 | 0.62 to 0.73 | 1.8 to 2.2 | 6.2 to 8.4 |
| Thin LTO, one unit | 4 | 3.5 to 4.2 | 0.58 to 0.69 | 1.8 to 2.2 | 7.7 to 8.2 |

Thin LTO with one unit has the speed of fat LTO and nearly the memory of one unit alone. Its cost is that each crate compiles
on one thread, which makes a rebuild of the last one take minutes.
## Result

On later code, that profile gave 19.8 to 22.7 MB after a build from a warm cache (9 builders), and 17.7 to 20.3 MB from a cold
one (3). Freeing the main thread's zstd contexts too saved another 0.8 MB: 19.0 to 22.7 MB warm, with 7 of 9 builders under 20.
After start-up a builder has 15 to 17 MB. About one builder in five keeps 5 to 6 MB of private memory instead of 3, for a
reason that was not found.

The binary of commit d921d93 gave 18.0 to 18.5 MB warm and 16.5 to 17.3 MB cold, with 2.6 to 3.0 MB private (6 builders each).
It maps 1 MB less than the one before, for no identified reason, so the margin is within the variation between builds.

## What failed or was left out

- Thin LTO with the default 16 units mapped 1 MB more than no LTO.
- Boxing the builder's future, so that its code is generated in its own crate, changed nothing (15.8 MB mapped against 16.0).
- Stripping removes only sections that are never mapped. The release archive is stripped already.
- Packed relocations would save under 1 MB, but need glibc 2.36.
- `MADV_DONTNEED` on the code, or a linker script that reorders it, would lower the counter and free no memory.
- A separate binary for builders was not built, because users would have two programs to install.

## Growth in `age`

The guess was that hundreds of blocking threads each keep allocator pages, so the steps for records and inputs now share a few threads. It did not
show. With 1,500 releases of 3,000 packages, one run each on a loaded machine, the largest builder grew by 45% before and after, and the largest
mirror by 60% and 47%. [node-memory.md](node-memory.md) has the cause.
