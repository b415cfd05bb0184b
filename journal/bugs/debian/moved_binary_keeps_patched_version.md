# A patch's version hid the update of a binary that moved to another source

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** The machine kept `+local1`.
- **Cause.** The history is kept by source.
- **Fix.** That of `debian/patched_version_hides_security_update.md`: the archive's update replaces the patch, and the new source's build
  is then raised above it.
- **Test.** The script.
