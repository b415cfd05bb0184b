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

## Version 4

Fixes after c4c34014 had changed version 3 in place. An audit of that difference gave new probes, which both binaries built. Nine differed: a polling
loop, two socket timeouts, an interrupted `preadv2` and a TCP reset (each sealed and isolated), a program's own seccomp filter, and the bytes that a `read` leaves
below the stack pointer. The last matters because programs copy uninitialized stack bytes to their outputs, and it shows that no check can be added to an old stub.
So version 3 has its released stub and filter again, and misses the disk errors that only the new stub sees. The changes to Go's timers are gated too, by reading.

Two wrong guesses: a `sendfile` at `RLIMIT_FSIZE` gave the same result in both binaries, and the released binary's SIGPIPE after a peer's `shutdown` differed between
the profiles, which suggests a race. Those probes were dropped, and one for the check of imports was added.

All versions keep the changes that only void a run or that decide a race: the senders of signals, failed pages, short results of calls that stop anyway, reads of `/dev/zero`
that an ignored signal shortens, and the order of stops in version 3.
