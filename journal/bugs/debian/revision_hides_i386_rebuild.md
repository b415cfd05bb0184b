# A patch's version hid a rebuild for i386

**Found by.** An independent model-run test of the clients.

**Symptom.** An i386-only `+b1` was never installed.

**Cause.** It was offered under the version that was already installed.

**Fix.** The channel's build gets a revision if the installed instance does not provide the version of the archive's
file.

**Cost.** The unchanged amd64 file is installed again. debian/raised_update_hides_i386_rebuild.md covers a version
without an offered build.

**Test.** The script, which CI requires.
