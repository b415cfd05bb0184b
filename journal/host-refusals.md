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

## What is detected, and how

This is the state of [profile version 5](../docs/sandbox.md#a-refusal-voids-the-run).

| Refusal | Detected by |
|---|---|
| full disk, no inodes, disk quota | an error or a short count of a call that allocates space, a SIGBUS within a mapped file, and free space, sampled every 1 to 5 ms. An `isolated` build of version 2 has only the last two |
| failed read from the disk | EIO, EUCLEAN or EBADMSG from a read, a write, a listing, `execve` or a common call on a path, and a SIGBUS or EFAULT within a mapped file. After a short read of a file, the sandbox reads the remainder. A sealed build's EFAULT is missed in a call that the supervisor does not see, such as `sigprocmask` |
| failed write to the disk | the file system's writeback error counter, and that of each output file after it is hashed. Where the data directory cannot hold an upper layer, this takes a `syncfs` for each run |
| a paused sandbox | SIGCONT for its init or monitor process, or a sample that is 3 s late |
| a paused builder | the build continues; the run is void once 16 MiB of its log have waited for 3 s |
| an `flock` on an input that a concurrent build holds | a failed, interrupted or killed call, while the build itself holds no lock on that file |
| `RLIMIT_MSGQUEUE`, which all of the user's processes share | any EMFILE from `mq_open`, unless the builder's hard limit is unlimited |
| the instances and watches of inotify, and the events of asynchronous I/O | EMFILE from `inotify_init` while the process has a free descriptor, ENOSPC from `inotify_add_watch`, and EAGAIN from an `io_setup` of at most 65,536 events |
| `kernel.pty.max` | ENOSPC from the open of `/dev/ptmx` while the build has fewer than 128 terminals |
| OOM kill | the kernel's counter for the innermost cgroup, or else for the machine |
| one allocation larger than the machine's memory | a seccomp filter. From 1 TiB, it fails on every machine and voids nothing |
| `pids.max`, such as systemd's `TasksMax` | the cgroups' counters |
| `RLIMIT_NPROC`, `pid_max`, `threads-max` | the tasks at one sample plus all forks before the next reach the limit |
| a changed input, source, root or local input | after the run, the metadata of every file and the content of each file that was read |
| a signal from a program outside, such as `earlyoom` | the sender of each signal that is delivered or dequeued, and each `SIGKILL` that no call, timer, parent death signal or CPU limit of the build explains |
| address space, data, stack, file size or CPU time limit, or fewer than 4,096 open files | none applies: the builder refuses to build under such a hard limit |

### Signals

The sandbox sees signals as the tracer of each process. A thread has only one tracer, so the sandbox detaches from each
thread that an `isolated` build itself traces. It still sees the signals that stop that thread for its tracer, and from
Linux 6.15 a `SIGKILL` for its process, unless that has a CPU limit. It sees no result of that thread's calls, and so no
failed read, quota or signal that `sigwait` takes. It traces each descendant that the build does not. A builder
therefore signs the failure of an `isolated` build only if a second attempt fails too.

A call ends early only if its own thread then handles a signal or stops. The tracer restores the two rules of Linux that
tracing changes:

- A signal for a process goes to its main thread, and SIGCHLD to the thread that forked, unless that thread blocks it.
- An ignored signal interrupts nothing. The tracer repeats the wait, `connect` or transfer with the remaining data, and
  ends it at its original deadline.

A thread that keeps receiving ignored signals periodically gets the tracer to itself, so that it makes progress on a
busy CPU.

During a call on a socket that has a timeout, the tracer blocks the thread's ignored signals instead. If another thread
installs a handler for one meanwhile, that signal arrives up to 20 ms late.

### Changed inputs

A cached tree is hashed at its first use by a process, and whenever its metadata has changed: names, inode numbers,
modes, sizes, link targets and change times. A failing disk changes no metadata, so after each run the files that were
read are hashed again. inotify lists them. Where it cannot, the whole tree is hashed: at the user's inotify limits, and
for a layered root before Linux 6.5. A damaged tree is fetched or built again.

### Limits

A build must also leave part of the machine's disk and memory free: half as much as it holds, or 1 GiB plus a sixteenth
if that is less. So the largest build ends before the others run short, and each of n builds can hold at least 2 / (2n +
1) of what was free without them. The holes and hard links of an output count in full, because the builder replaces them
with copies.

The sandbox samples each build every 100 ms, and up to every 1 ms near a limit. A scan of the disk covers 2,000 files
per sample, and far from its limit the next one starts after up to 0.8 s. Sampling does not count kernel memory such as
socket buffers, or deleted files that only a socket holds.

With a delegated cgroup, `memory_bytes` includes kernel memory. Without one, `cpu_count` is an affinity mask.
