# Unpacking each binary once

Composing roots took 44% of the time of 250 Debian builds, and 143 MB for each. Most of that was dpkg unpacking the same binaries again.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| hard links into each layer | a build sees link counts, and each link changes the change time that detects damage |
| the executor unpacks a `.deb` itself | it would parse untrusted archives outside the sandbox, and know dpkg |
| an action for each unpacked binary | an archive has no file times, and every mirror would store the trees |
| one sandbox run for all missing binaries | one binary could write into another's tree, which other channels share |
| **one small run for each binary, whose tree is a lower layer of the overlay** | overlayfs has 500 layers, so dpkg still unpacks the smallest binaries of a larger root |

No index says whether a binary has a `preinst`. So the unpack script decides, and writes nothing for one that dpkg must unpack. The executor leaves out
a tree that conflicts with another. That one rule covers upgrades of the base, `Replaces`, diverted files and paths through `/lib`. Of 628 binaries in twelve
roots, 34 have such a `preinst` or an interest in triggers.

## What remained

With the trees cached, a root's time was that of its maintainer scripts: 5.5 s for `ca-certificates`, 3.6 s for `shared-mime-info`, 2.3 s for Python's own
bytecode, and up to 4.7 s for `py3compile` (one run, under a load of 100). Layers are now small, so more of them are shared. The table counts how often a
builder with an empty cache configures a binary for 1,000 random sources.

| Shared layers | `ca-certificates` | `python3.13` | `shared-mime-info` | `fontconfig` |
|---|---|---|---|---|
| none | 277 | 486 | 177 | 189 |
| up to six closures, the largest first | 78 | 135 | 57 | 58 |
| five slow binaries before those | 1 | 2 | 4 | 21 |

A source's own layer compiles no bytecode: with `nocheck`, a build imports few of those modules. That was not measured by itself.

## Results

All `.deb` files of twelve random sources in C, Go, Lua, node, OCaml, Perl, Python, R and Rust were the same as before.
On a machine with a load of 100, one process built them in 153 s of CPU with every root cached. With the unpacked binaries and the shared layers cached,
composing their own layers took a further 5.2 and 6.7 s in two runs, and 4 and 3 MB in all. Verifying the cache in a new process and mounting the
twelve roots took 11 s of the 153. With an empty cache, those roots take 2.2 GB with the base, as the earlier layers did: the gain needs reuse.

An input of 100,000 files took a warm `hearth build` a median of 1.0 s inside its run, and takes 0.3 s now that its metadata is checked in parallel. With the checks
before the run it was 1.25 s and is 0.95 s, under a load of 200 on 32 cores. The CPU time stays near 0.9 s: the local store traverses the input several times.

A further build of one `hearth build` then still read the input's metadata three times, and listed it once more for inotify. It now does so twice, and the list of directories
is kept: 30,700 calls of `stat` became 20,400 for 10,000 files, and 1,700 of `getdents` 1,050. Under a load of 270 the times of `benchmarks/large_input.sh` varied more than
that, so the target of 0.5 s is not shown. Only change notifications could replace the two traversals, and those miss a write through a mapping or another hard link.

## A profile of real builders

`perf` sampled four builders during the first 100 sources of `debian_sample.py`, in windows of about a minute with different builds. The sandbox's own processes took 9 to 20% of the
samples, the builder's 4 to 11%, and `dpkg-deb` 4 to 11%.

| Change | Gain by itself |
|---|---|
| the bytecode pass reads only the directories that a layer changed, not all of `/usr` through up to 480 layers | `stat` in init fell from 2.8% of the samples to 0.1% |
| the disk meter waits up to 0.8 s between scans | none was visible: 1.1% before and 1.4% after, with other builds |

No other single cause exceeded 2%: the supervisor's stops, checks of metadata, samples of free space, and hashing. With 5 GB for roots, each builder's cache was full after 100 sources, so
later ones unpack some binaries again.
