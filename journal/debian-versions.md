# Versions for apt

A patch to popt's header changed the program in iec16022's `.deb`, and `apt upgrade` left the old one installed, because a rebuild
keeps its version. After a fix inside popt, all 27 dependent files were identical, so a new version for every rebuild would have
downloaded 27 files for nothing. Only the finished build shows which case it is. Three more faults had the same root, equal
versions with other content:

- The channel's file had the archive's version and another size. Without a pin apt took the archive's. With a pin it "downgraded"
  to the same version forever, and the pin hid Debian's security updates.
- A corrected patch with the same changelog entry, and a removed patch, never reached a machine.
- `+hearth1` sorts above `+deb13u1`, so a security update lost to the patch that it replaced.

## Options

Only the last was built. The others were rejected by argument.

| Option | Problem |
|---|---|
| the importer adds `+bN` to every dependent | all 27 files change. The version enters the build, so early cutoff ends and all indirect dependents are rebuilt too |
| the same, as a second output beside the plain file, with the method offering the oldest one of equal content | the counter is in the action id, so there is still no cutoff. It doubles the storage, and needs old outputs that mirrors may evict |
| a hash of the content as the suffix | hashes have no order |
| a higher version in the index only | dpkg records the file's version, so the upgrade never ends |
| **the method appends the release that changed the content, and rewrites the control file** | the index cannot have the rewritten file's hash |

The builds stay plain, so they can still be bit-identical to the archive's, and dependents are built against unchanged inputs.
A file that has the archive's version always gets a revision. That removes the pin: versions alone order the two sources. The
cost is one download when a machine first moves from the archive's file to an identical one.

## Details

- `+~r` sorts below every suffix that Debian appends in a stable suite. `+hearth` or `+r` would hide `+b1` and `+deb13u1`.
- Revising only changed files breaks `Depends: sibling (= VERSION)`. Rewriting those would revise unchanged siblings, and cannot
  reach the archive's packages. `Provides: NAME (= VERSION)` satisfies both. It does not help `Breaks: sibling (>> VERSION)`, of which
  Debian 13 has three, so their bound is raised.
- apt requires a size and a hash in the index. Computing them would download the channel on `apt update`. The size is made
  predictable with a trailing member of 2 kB plus 0.4%. apt takes a file's hash from the method, so the method reports that of the
  built file, which it has verified.
- A revision that is a pure function of the channel would need every release for every unchanged package. The method keeps what it
  has seen, and reads earlier releases only for changed, refused or unknown packages, within a bound. Order holds on each machine
  whatever it skips. The same search finds the last accepted build during a rollout.
- An advisory cannot name a revision, since two machines may differ in it. `yank` turns apt's version into the patch's digest or the
  file's blob id.

## Privileges

The method serves several `HOME` directories, and can drop its privileges only once, so it starts one worker for each. Giving
`HOME/data` to `_apt` would let that user change root's installed programs, so the worker has its own state. The first worker was
started by `argv[0]`, which apt sets to `/usr/lib/apt/methods/hearth` even if the method is configured elsewhere.

## Other architectures

With `lib:i386` and `game:i386` installed and `lib 1+~r1` offered, apt 2.6.1's `upgrade` kept `lib` back, and `dist-upgrade` removed
both i386 packages. dpkg has no way to accept unequal versions. Revising the archive's i386 file too would claim a build that
nobody made, so the method reads dpkg's status and withholds such a binary, from the index and again at each download. That left
the library unpatched; `bugs/debian/i386_library_misses_patch.md` has the correction.

## A patch does not set the version

Up to c4c34014 a changelog entry set it, so that `apt upgrade` would not remove a patch. `+local1` is above `+deb13u1`, so it hid security
updates, and it satisfies no `(= 1.2-3)`, so apt removed exact dependents. The repairs raised every later version above the installed one, offered
the archive's files under raised versions, and predicted apt's resolver to hold a patch back. That took five suffixes and two to five runs of
`apt-cache` in each update. Ten bugs were still open, each with pins, providers or i386, and the offers depended on a reachable channel.

Now the build leaves the entry out. To refuse it would break every patch that `dch --local` or `debdiff` wrote. Only two kinds are refused, since
they would be wrong without their version: a later upstream release, and a literal relation to the entry. The costs: any update by Debian removes a
patch until the next import, and a dependent that fails to rebuild no longer holds back its library.

The first cost left a dependent that was built for the patch beside the archive's library. The method now records which dependencies of a build its root had from
the channel. When the archive's update replaces such a patched dependency, the dependent returns to the archive's file too. It does so even if the patch did not
change its file, which only a build without the patch would show. A dependent's own patch is not given up for that. The second cost stays: holding a library back for
a dependent that fails would let one bad build hide a security patch.

A backport still changes the version. The first design checked no upgrade at all, and `apt full-upgrade` then removed an installed binary that
required `(<< 1.1)`. A source above the machine's archive is now withheld for such a binary, without any prediction of pins or providers.

### Machines and releases that have such a version

| Option | Result |
|---|---|
| keep raising every later version above `+local1` | the machine never returns to Debian's order, so all of the logic stays. Rejected by argument |
| a pin above 1000, which makes apt downgrade | `apt-get -y` fails without `--allow-downgrades`. Rejected by argument |
| edit dpkg's status | it bypasses dpkg's journal and the maintainer scripts. Rejected by argument |
| do not offer the old releases' builds | a new machine would lack the patch until the next import. Rejected by argument |
| **a higher version in the index only** | dpkg records the file's own version, and the alias is gone after the next update. That was the fault of this option above, and is its purpose here |

apt checks a dependent against the alias, and dpkg checks none when it replaces a library. So the new file provides `+local1` while anything requires
it. Replacing those dependents instead would fail for one that is held, pinned or locally built. apt's hash of a version omits `Provides`, so a
change there causes no reinstall. It includes `Replaces`, which is why `+~x` stays: a wider `Replaces` under an unchanged version would be reinstalled
from apt's cache forever.

### Reading the archive

Each run of `apt-cache` rebuilds apt's cache. The method now scans apt's lists itself, and runs `apt-cache` only for a binary that may need an entry,
or while a library of another architecture is installed.
