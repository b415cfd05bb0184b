# Running several sandbox versions

Fixes to sealing change what builds compute, and an old action must rebuild to the same bytes. Root layers had already changed between
f65d1ca and 4ae497b under one profile version: of 23 probe actions built by both binaries, three differed (file modes in a layer, a layer's
capability, and a path of 3,215 bytes).

Raising the version alone would strand open actions, evicted outputs and pinned releases. So one binary runs every version from 2, and the recipe's
format selects between the two behaviors of version 2. Root layers take the recipe's version, and those of format 2 have their own cache keys.

The stub is assembled once per version. A run-time flag would have been a smaller change, but a longer stub leaves less room for trampolines,
which changes the sites that version 2 patches, rightly or wrongly.

`crates/hearth-executor/tests/old_actions` pins the 23 results of each released binary. Its f65d1ca test failed before format 2 was restored.
It cannot pin what depends on the real time or the host: recent archive times, deadlines and `ioctl` requests on extents.

Version 4 gained `unpack_script` after 1c6977be, and its passes over a layer's times and bytecode were rewritten. The binaries of 1c6977be and a318260f give the same
36 results, of which two show those passes, and a318260f pins one with an unpack script. Version 1, of 8aa4b1e, has no such test: no release since f65d1ca runs it.

## Version 4

Fixes after c4c34014 had changed version 3 in place. An audit of that difference gave new probes, which both binaries built. Nine differed: a polling
loop, two socket timeouts, an interrupted `preadv2` and a TCP reset (each sealed and isolated), a program's own seccomp filter, and the bytes that a `read` leaves
below the stack pointer. The last matters because programs copy uninitialized stack bytes to their outputs, and it shows that no check can be added to an old stub.
So version 3 has its released stub and filter again, and misses the disk errors that only the new stub sees. The changes to Go's timers are gated too, by reading.

Two wrong guesses: a `sendfile` at `RLIMIT_FSIZE` gave the same result in both binaries, and the released binary's SIGPIPE after a peer's `shutdown` differed between
the profiles, which suggests a race. Those probes were dropped, and one for the check of imports was added.

All versions keep the changes that only void a run or that decide a race: the senders of signals, failed pages, short results of calls that stop anyway, reads of `/dev/zero`
that an ignored signal shortens, and the order of stops in version 3.

## Version 5

It exists because two defects of version 4 gave wrong bytes on which every builder agreed: a missing `getdents`, and metadata changes that ignored a sleep.
Both are data of the stub or rules of the filter, so version 5 runs the stub of version 4 unchanged. The key of a root layer and the shared limits of inotify needed no version:
the first gives the bytes of an empty cache, and the second only voids a run.

## Every difference between the versions

[Sandbox](../docs/sandbox.md) and [Sealing](../docs/sealing.md) specify version 5.
`crates/hearth-executor/tests/old_actions` pins the outputs that the released binaries built, and `SandboxFeatures` in
`hearth-core` has a flag for each difference.

| Action | Runs as in | Differences from version 5 |
|---|---|---|
| version 4 | a58d3112 | the first list below |
| version 3 | c4c34014 | the first two lists |
| version 2, [format](../docs/formats.md) 3 | 4ae497b | all three lists |
| version 2, format 2 | f65d1ca | also: each root layer is a whole copy with owner-writable files, its script has no capability, and paths have no limit |

Builders of 4ae497b ran the root scripts of format 2 as those of format 3. So if such an action does not give its bound
outputs, a builder, a local build and `hearth challenge` also run it that way, and use the result that matches.

Versions 2 to 4 have these defects:

- In a sealed build, `getdents` fails with ENOSYS.
- `chmod`, `chown`, `unlink`, `rmdir` and their variants do not advance the file clock to the end of a sleep.
- `setrlimit`, `sched_setattr` and `sched_setscheduler` meet the builder's values. An `isolated` build also reads them, and
  its nice value.
- A build can take a lease on an input, which blocks other builds.
- The host's file system can clamp a time before 1902 or after 2037, and a root script sees the change times of an overlay.
- A replaced file is known by the spelling of its path.
- The stub counts toward `RLIMIT_AS`, and a program that unmaps its vDSO crashes.
- `getrandom` returns no short count, and a random device rejects `pread` and `sendfile`.
- The outputs of one input appear on different devices. `removexattr` and `name_to_handle_at` reach the host's file system.
- A calibration loop needs 33 readings before the clock runs at the real rate.

Versions 2 and 3 also have these:

- A socket's timeout takes logical time only in a process that has set one and in its later children, and never in
  `write`. An ignored signal can extend it, and interrupts `preadv2`, `pwritev2`, `sendmmsg` and `splice` on such a
  socket.
- After an ignored signal, the remainder of a transfer can raise SIGPIPE or consume a TCP reset, and `pwritev2` and a
  receive with `MSG_PEEK` stay short.
- A file that appears between the first check of a polling loop and its first sleep makes that sleep count. A child's
  polling loop can discard its parent's next sleep.
- A Go timer counts even if nothing receives from it, and so does a skipped tick. An I/O deadline lacks the real time
  before its call. Before Go 1.14, every expired wait of the scheduler counts, and a sleep can count as nothing.
- The check of an output's needs ignores imports.
- Every file of a root layer is dated 1980-01-02, and a layer has no `unpack_script`.
- A program's own seccomp filter sees the calls of the supervisor's stub.
- A disk error that shows only as a short count or EFAULT voids no sealed run, and the descendants of a process that an
  `isolated` build traces are not watched.

Version 2 also has these:

- It can patch an instruction that only ends like a call site, and a patched call changes the processor's flags.
- It recognizes random devices and files of `/proc` by their last name alone, and a large write to a random device
  blocks.
- It writes into a program that occupies the supervisor's addresses.
- Explicit file times from the last real hour, access times, change times of inputs and link counts of directories
  depend on the machine.
- A directory offset is an index, which a removal shifts, and a buffer below one entry ends the listing.
- An ignored signal interrupts calls, a repeated deadline expires early, a socket's timeout takes no logical time, and a
  short sleep hides a stall.
- Any thread can take a signal for its process, and under `serial` a blocked SIGSEGV loses its handler.
- A failed read voids no sealed run. Of an `isolated` process that has had threads, the sandbox sees no result of any
  call, and so no outside signal that `sigwait` or `signalfd` takes.
- Go's garbage collector advances the clock, a Go program without a build id has a random stream for each thread, and a
  non-blocking random device reads short.
- Root layers hide the root's other outputs, and search paths follow no symbolic link.
- The check of an output's needs ignores `/pkg/.search`, `lib64` and oversized ELF files. `ioctl` can allocate and share
  extents.
