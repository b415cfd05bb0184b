# An i386 rebuild kept a patch back

**Found by.** An independent model-run test of apt.

**Symptom.** apt's candidates differed between the architectures, so it upgraded neither, without a warning from the method.

**Cause.** method/foreign.rs raised an offer only for a rebuild below the installed version. `1.0-1+b1` is above `1.0-1+~r2`.

**Fix.** If the channel's build is apt's candidate for amd64, it is raised above such a rebuild, to `1.0-1+b1+~r2`. If the archive has
the candidates of both architectures, apt behaves as it does without a channel. No release has built the new base version, so `yank`
falls back to the files of the named release whose version differs from it by the `+bN`.

**Cost.** The unchanged amd64 file is installed again.

**Test.** The script, a new assertion of `one_full_upgrade_installs_compatible_files_and_every_i386_rebuild`, and
debian/raised_library_follows_updates, which also covers the yank and the archive's later updates.
