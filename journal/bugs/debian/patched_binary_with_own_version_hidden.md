# A patched binary with its own version lost to the archive's

Found by an independent model-run test of publishing and Debian. apt installed the unpatched file.

**Cause.** A changelog entry was assumed to raise the version of every binary.

**Fix.** A binary whose version is not its source's always gets a revision. Cost: one more download of such binaries.

**Test.** `patched_binary_gets_a_revision_unless_the_patch_sets_its_version`.
