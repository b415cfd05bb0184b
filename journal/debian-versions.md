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

## A changelog version above the security update

Showing a patched `1.2-3+local1` as `1.2-3+~rN` would let every security update win. It was rejected by argument: `apt upgrade` would then
silently remove a patch whose author chose a version to prevent that, `Breaks: sibling (<< 1.2-3+local1)` would make the siblings
uninstallable, and a machine that has `+local1` from f65d1ca would never get its correction. Without an entry, the update wins.

That choice outlived the patch: every later version was raised above it, on every machine. `bugs/debian/local_version_hides_security_update.md`
has the correction. `bugs/debian/patched_version_hides_security_update.md` then let the update replace the patch itself.
