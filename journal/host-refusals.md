# Keeping a host's refusals out of records

The first version checked free space once, after the build. A compiler deletes its partial file when a write fails, so
the disk had space again by then. On 100 MB disks, correct packages were recorded as failed, and a feature test's wrong
answer was accepted. A builder has no privileges, so it has no quotas, loop devices or fanotify.

## Detecting a full disk

| Option | Verdict |
|---|---|
| A tmpfs for each build | It bounds the build, but keeps up to 64 GiB in memory, and has no counter of refusals. |
| FUSE below the writable directories | Exact, but every file operation passes through user space, and `/dev/fuse` is often absent. Not built. |
| A ptrace stop after each write | Exact, at 70 to 116 µs for each call in an earlier prototype. Not built. |
| Test the result in the sealed profile's in-process stub | Chosen for sealed builds: exact, and it stops only on `ENOSPC` or `EDQUOT`. |
| Sample `statvfs` every 1 to 5 ms | Chosen for all builds. It also covers writes through `mmap`. |

A sample proves nothing about a long pause of the sampler. So the run is void if two samples are further apart than
their free space lasts at 4 GiB/s. The build cannot call `fallocate`, but another program can, and that is the gap that
remains for isolated builds.

## Sharing a disk

| Option | Verdict |
|---|---|
| Divide the free space by the slot count | A machine with 8 slots and 40 GB could never run a 6 GB build, even when idle. |
| Reserve `disk_bytes` for each build | The default is larger than many volunteers' disks. |
| End a build when less is free than a fraction of what it holds | Chosen. The largest build ends first, with no coordination, also across processes. |

With five builders on 100 MB disks and a recipe that writes without end, 20 of 20 correct packages beside it were
accepted, and none had a failure record.

## Other refusals

`RLIMIT_FSIZE` sat one byte above `disk_bytes` as a fallback. `truncate -s 100G` then failed inside the build while the
file stayed empty, so no sample saw it. It is gone. `RLIMIT_NPROC` stays, because a fork bomb outruns sampling, but 8,192
above the limit, and the count of process ids shows whether it can have been reached.

The kernel refuses a single allocation larger than the machine's memory, and counts nothing. A seccomp filter compares
the length of each writable `mmap` and notifies the monitor. Test suites ask for absurd sizes on purpose, which would void
every run, so from 1 TiB the filter returns `ENOMEM` on every machine.

## Damaged inputs

Each tree was hashed once for each process. Deleting one cached file on three builders got a wrong output accepted and installed.

| Option | Verdict |
|---|---|
| Hash every input for each run | A pass over 650 MB for a Debian root, twice to cover the run itself. Not built. |
| `inotify` on every directory | One watch for each directory, against a limit for the user, and an overflow loses events. Not built. |
| fs-verity | It covers a failing disk too, but needs a file system option and does not cover deletions. Not built. |
| Hash the metadata of every entry before and after the run | Chosen. A user cannot set a change time, so a reverted change shows too. |

A failing disk changes no metadata. Hashing each tree again after an hour left that hour open. These options followed:

| Option | Verdict |
|---|---|
| Hash only when the result dissents or fails | The first witness of an action cannot know that it dissents. Not built. |
| Hash only if the build read from the disk | Another program can have read the corrupt page into the page cache. Not built. |
| Access times | A read-only mount does not update them. |
| Hash the files that inotify reports as closed, and the whole tree if it lost events or has no watches left | Chosen. Watches exist only during a run. |

With one inotify instance for each run, the hashing of one run would count as reads of every concurrent one, without end. So the
process has one set of unverified files, and hashing a file removes it.

Normalizing used to set every file's times, which
would have voided the runs of another process on the same store. It now leaves a correct time alone.

## Outside signals

A run that an outside `SIGTERM` ended was signed as a failure. The exit code cannot tell: `make` turns it into 2, and `configure` survives it.

The supervisor of a sealed build sees each delivery, and a sender outside the pid namespace has the id 0. `SIGKILL` has no such stop. So the
filter traps the calls that can cause one, and any other death by `SIGKILL` voids the run. A build that sets a CPU time limit, or
`SIGKILL` as its parent death signal, explains every later one.

`isolated` exists for builds that use `ptrace`, and a thread has one tracer. A pidfd for each process gives the exit status only from Linux 6.15,
and misses short processes and handled signals. The `signal_generate` tracepoint needs privileges. Repeating a failure came first, and missed a
signal that the script survives. Now init traces an isolated build too, and detaches from a thread when the build asks to trace it.
`SECCOMP_RET_TRACE` would fail with `ENOSYS` in such a thread, so this filter uses notification, and the tracer restarts a call that a signal
interrupts there. The detached threads stay unobserved, so a failure is still repeated.

## Errors that are the recipe's

A host error is retried for ever, so each error of the executor and the packer was classified. These became failures: a long path,
2,560 levels of directories, the two limits of sealing, four more errors of `execve`, an archive above 64 GiB, an oversized synthetic output and an
input that is no valid archive. The path limit is fixed at 3,072 bytes, because `PATH_MAX` less the data directory's path differs between machines.
An output that listed both a directory and a path below it failed in `rename`, and now works.

The failure of a `Local` input stays a host error. The dependent's build has then read nothing, and another machine's copy may succeed.
