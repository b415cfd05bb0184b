# A patch's version hid a security update

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** A machine with `1.0-1+local1` ignored `1.0-1+deb13u1` until the next import, and for good if the source was dropped.
- **Cause.** Only an update above the built version was raised, although the patch is based on the archive's `1.0-1`.
- **Fix.** The archive's file is also offered, as `+local1+~r0`, if its source is newer than the one that was patched. The history has that
  version, also for dropped sources. A patch that sets a later upstream release is kept, since the update would be a downgrade. One pair of
  `apt-cache` runs now serves all binaries.
- **Cost.** The machine lacks the patch until the next import, as with a patch without a changelog entry. `apt update` warns of that.
- **Not covered.** A dropped source on a machine that has no history of it in any channel: nothing then tells the installed version from one
  that the administrator built.
- **Tests.** `newer_source_replaces_a_patch_of_the_same_upstream_release` and the script.
