# A binary that a patch added was discarded

Found by an independent model-run test of publishing and Debian. The files that had moved there disappeared from machines.

**Cause.** The build copied only the archive's binaries.

**Fix.** The build fails for another `.deb`, unless the unpatched debian/control builds it under the same conditions. Cost: a
patch cannot add a binary; the next import rebuilds every Debian source.

**Test.** `binary_that_a_patch_adds_fails_the_build`.
