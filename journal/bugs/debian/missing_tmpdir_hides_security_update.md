# A missing `TMPDIR` hid a security update

**Found by.** An independent model-run test of apt. It is a regression of 500a7af.

**Symptom.** Every query of the archive failed with a warning, so a patch hid an update.

**Cause.** The queries needed a temporary directory.

**Fix.** They use `/tmp` if `TMPDIR` is unusable, as apt does.

**Cost.** None.

**Test.** The script.
