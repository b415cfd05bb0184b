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
