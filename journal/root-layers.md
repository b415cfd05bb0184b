# Root layers that hold only their changes

Each Debian root was a full copy of its 481 MB base, so a builder's cache held a few of them, and a rollout filled it.
The figures are from release builds on tmpfs, on a 32-core machine with a load average of 50 to 400.

## Options

Only the last was built. The others were rejected by argument.

| Option | Problem |
|---|---|
| hard links to the base | a build sees link counts, which would depend on the other cached roots. Each link also changes the base's change times, which detect damage |
| the changes, merged with bind mounts as other inputs are | thousands of mounts for `/usr/bin`, the manual pages and dpkg's database, and `find -xdev` stops at each |
| the script runs on overlayfs, whose upper directory is the layer | it saves the copy. But renaming a lower directory fails with `EXDEV` in a user namespace, which changes published recipes, and the host's file system must have user attributes |
| whiteouts for removed paths | no archive holds a device, and each reader of an input would have to know them |
| **the script runs on a temporary copy, which is then compared with its source. A build sees a read-only overlayfs** | a layer that removes a path is stored whole, and the copy remains |

The comparison is by content, so a layer does not depend on file times. Its key covers the content of the layers below, because an
evicted base may be rebuilt with other bytes. The copy and the comparison run in parallel; that was not measured by itself.

## Results

Three alternating runs of `hearth build --rebuild` with a trivial script and a cached base. `rasqal` is near the median size.

| Source | Binaries | Cache | New root | Cached root, in a new process |
|---|---|---|---|---|
| `smpq`, before | 39 | 563 MB | 6.3 to 7.8 s | 1.3 to 1.5 s |
| `smpq`, after | | 83 MB | 5.7 to 6.6 s | 1.2 to 1.5 s |
| `rasqal`, before | 95 | 671 MB | 18.8 to 20.5 s | 1.7 to 1.9 s |
| `rasqal`, after | | 191 MB | 18.1 to 18.3 s | 1.0 to 1.9 s |

The guess that the copy made a root slow was wrong, and the target of 5 s is missed. The same dpkg command for `rasqal` took 16.4 s
in a plain `chroot` under that load, in one run. In the sandbox, Python's bytecode compilation took 20% of the CPU time, `dpkg-deb` 15%,
`update-xmlcatalog` 14%, the supervisor 15% and Hearth's own process 22%. A root of 5 s has to run fewer maintainer scripts, for example
by sharing a layer with Python or Perl between sources.

The roots of 229 random sources of Debian 13 with its security suite all installed, with the archive's binaries as inputs, and passed
`dpkg --audit`. One was killed by a `SIGKILL` to `hearth` itself, and installed when it ran again. The median took 18 s, four at a time and with
its downloads. No layer removed a path. The median layer takes 1.10 times its packages' `Installed-Size`, and the 90th percentile
1.6 times. A layer also holds bytecode and a copy of dpkg's status, and `du` counts whole pages.

Four sources that f65d1ca imported and built gave the same nine outputs with these layers, as an unprivileged user on ext4.

## An overlay, shared layers and parallel bytecode

These figures are from an idle 4-core EPYC virtual machine with ext4, by `benchmarks/debian_roots.sh`. Each is a whole `hearth build`, of
which 0.8 to 2.3 s is the same for a cached root. The idle machine was no faster than the loaded one, so load had not been the cause.

| Change | Gain by itself |
|---|---|
| a later script runs on a writable overlay | none in elapsed time: 17.7 s before and 18.0 s after, as the mean of eleven roots. The same binary had begun to hash the files that a run reads, and the disk meter and the bytecode pass walked the whole union |
| those two walks skip the lower files, and a tree's files are hashed in parallel | not measured alone. In a profile they had taken 0.4 s and 0.9 s. The smallest roots now take 1.1 to 1.6 s |
| the largest common build dependency is a layer of its own | once that is cached, a Go root takes 1.8 s instead of 14, an R root 2.3 instead of 31, and a Rust root 13 instead of 25. The median own layer has 27 binaries, where the median root adds 63 |
| `py3compile` runs four at a time, after dpkg | 25 s to 17.5 s for `python-afsapi`, whose layer was also split |
| `DPKG_DEB_THREADS_MAX=1` | none: 15.9 s against 14.1 s, under load. Dropped |

The first option table rejected the overlay for `EXDEV` and for its demands on the host. Both are now met by running the script again on a copy.
The supervisor already stops at each rename, so it also catches a script that would ignore the error. The copy keeps the stored modes, as the
overlay must. Without the overlay, each shared layer would add its size to every later copy.

Rejected by argument: root scripts without the supervisor, since files such as bytecode would then differ between builders; a pool of
writable copies, which a one-off `hearth build` could not use; and a separate layer for rebuilt inputs, which helps only a builder
that has built the same source before.

Three alternating runs over 31 random sources, in their random order:

| | Median, s | Sum, s |
|---|---|---|
| before | 16.3, 17.0, 16.4 | 512, 542, 505 |
| after, starting with only the base | 13.7, 13.5, 15.7 | 418, 396, 467 |
| after, with the shared layer cached | 5.8, 5.7, 6.8 | 269, 254, 295 |

The target of 5 s is still missed. What remains is serial: dpkg takes 35 to 45 ms for each package, in eight processes, and 0.4 to 1 ms for
each file, about half of it in the supervisor's stops. `ca-certificates` takes 3.6 s.

The roots of 500 random sources all installed and passed `dpkg --audit`. The median root's new layers take 1.11 times its packages'
`Installed-Size`. Only that of `celery` was large enough to be a whole layer. Eleven layers had the same hash on the overlay as on a copy,
and seven sources in C, Go, Perl, PHP and Python gave the same 20 outputs as before.

## The rollout

`benchmarks/debian_rollout.sh` with five 8-core builders and a 4-core server. Natively, the builders took 42 to 65 s for the critical path
and 250 to 379 s of CPU for one pass, with means of 52.1 s and 310 s. Eight builds at once took the same CPU time, 315 s.

| Run | Seconds | Of the path | `review` | Runs | CPU of all roles, s | Of three passes |
|---|---|---|---|---|---|---|
| 1 | 65.3 | 1.25 | 64 | 45 | 1,202 | 1.29 |
| 2 | 66.1 | 1.27 | 67 | 47 | 1,095 | 1.18 |
| 3 | 63.0 | 1.21 | 67 | 45 | 1,100 | 1.18 |
| 4 | 63.8 | 1.22 | 64 | 45 | 1,148 | 1.23 |
| 5 | 75.3 | 1.45 | 65 | 45 | 1,208 | 1.30 |

In the first, `review` built ten dependents, and in the others none. The fifth waited for the two longest builds on one builder. Of a builder's
samples, the supervisor had 7.7%, the usage meter 3.3%, and the builder's own process 2.3%. Much of the meter's share is reading each process's
`maps`, which could be done less often; that was not tried. Each builder's cache held 0.8 to 0.9 GB after six releases. `apt upgrade` fetched five
files of 985 kB, and took 0.9 s with its update.

## Caching in detail

In release 0.2.0, a layer that is not whole is cached under a key that covers the content of the layers before it. Which
layers are whole depends on the scripts alone.

A later script first runs on a writable overlayfs mount, which needs no copy. It runs again on a real copy if it fails,
removes a path, or renames an earlier layer's directory. So does every script if the data directory cannot hold an upper
layer, which takes user attributes and rules out overlayfs itself. That is slower, and gives the same layer.

The cache key of a copy or a layer covers the bytes of its local inputs, so an input that is evicted or damaged is
rebuilt with everything that was built against it.
