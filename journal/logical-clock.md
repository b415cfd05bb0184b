# The logical clock and file times

## Problem

Version 1 froze the wall clock and clamped file times, except for a list of program names. Python imported stale bytecode
after an edit, and `--check` called the result reproduced. C++ `sleep_until` hung, and curl's `configure` rejected `poll`.

The requirements conflict. A file must be newer than those before it, and a sleep must show on the clock. But under `make -j`
the order of the writes is a race, and the number of sleeps in a polling loop depends on the machine.

## File times

These were rejected by argument, and not built:

| Design | Why it fails |
|---|---|
| a Lamport clock for each process, stamped on its files | `make` must pass on the time of every job that it has reaped, since a rule may only `touch` its target. Which jobs it has reaped is a race, and the race then reaches every later file |
| reaping jobs in a fixed order | one slow job blocks the others, and Ninja and job servers do not wait through `wait` |
| a table of times by inode | misses writes through old descriptors and mappings, and changes to directories |
| steps only while the build is sequential | whether two processes overlap is itself a race |

**Chosen:** one nondecreasing map from the kernel's real stamps to logical times. Order then holds by construction, for every
kind of write. Steps are additions, which commute, so the time after a parallel section repeats although the order inside it
does not. No design can make that order both true and repeatable, so it goes into the microseconds, which comparisons see and
most archives drop. Where a second is needed for a right result, the build takes it, and risks a dispute instead.

## The clock

| Design | Why it fails |
|---|---|
| every sleep advances a shared clock | a polling loop leaks the machine's speed |
| a sleep stays within its process | `while [ $(date +%s) -lt $end ]; do sleep 1; done` never ends, and `sleep 2` does not separate two files |
| rounding up to an hour after any wait | hides the polls, but expires every deadline of the parent |

**Chosen:** consecutive sleeps count as their longest, unless a program reads the clock between them. They count as nothing
if the sleeper then finds a file that changed meanwhile. That also makes no iteration equal to some, and covers loops with a
deadline on the wall clock.

## Results

`examples/compare-speeds.sh COLLECTION probe-polling` polls in three ways under `make -j6`, and then runs `date +%s.%N` and
`tar`. It gave one output at 2.2, 6.2 and 23.7 s. Hello, zlib, libffi and FriBidi were each built twice at a load average above
100, with `make -j4` or Ninja. The seconds of every file in the build tree repeated, as did the exact time afterwards.

## What went wrong

- **Every reading stopped.** That was simpler, and a compiler seemed unlikely to read the clock. Go's reads it around every
  pass over every function: 71 s against 13 s `isolated`. The supervisor now grants 4,096 readings at a time to the stub.
- **A status read took a whole microsecond.** Whether a parallel job finds a change in the current step is a race, so the time
  after `make -j` differed by 2 to 5 µs in all four packages above. Such a step now takes part of a microsecond, and the next
  write discards it.
- **Writing and then touching a file took two seconds**, and CPython's `test_os` expects the time to be within 50 ms of the
  clock. They are now one edit.
- **`touch -d` with a future date moved the clock**, because it looked like the extraction of a young archive. Only a process
  that has just created the file counts as extracting.
- **The first vDSO had no version table.** glibc and rustix accept that; Go dereferences the null pointer.
- **Dating inputs at the epoch** would keep `.pyc` files valid without rewriting them, but also one whose source was edited
  afterwards. Inputs have a time of their own, and only headers that match their source receive it.

Not tried: a kernel before 6.13, where each step waits for a tick. GNU Hello's `configure` takes about one step for each program.

## Repeated deadlines and further limits

[Sealing](../docs/sealing.md#the-clock) specifies profile version 4. Its rule for repeated deadlines has this reason.

A loop that computes `time(NULL) + 2` before each wait makes the same calls as one that keeps such a deadline and reads
the clock. So a repeated deadline of whole milliseconds gets its whole duration again after a reading, and the thread's
clock moves to the deadline once the waits add up to that duration. The second loop times out after waiting for one to
two times the duration. No wait of the first times out early, but a reading within its predicate loop can show the
deadline early.

The implementation has these further limits and costs.

- The concurrent sleeps of thousands of goroutines can add up.
- In a program from Go 1.17 to 1.22, every reading of the wall clock stops for the supervisor while an expired timer's
  channel holds a value. Only the latest 16 such values count when they are received.
- Each distinct pair of unequal access and modification times that a build sets takes the space of a step of the file
  time, and an excess then voids the run.
- In a process that has installed a seccomp filter, every read and write stops for the supervisor, which is slower. That
  filter also sees `mmap` and `shmat` after `execve`. Unless a single-threaded process has installed it, it sees
  `tuxcall`, `gettid` and clock calls too.
- Once a static program other than a Go program has threads, its file calls are slower: each call site that it has not
  used before stops for the supervisor.
- Before Linux 6.13, each step of the file time waits for the kernel's next tick, 1 to 4 ms. The cost there has not been
  measured.
