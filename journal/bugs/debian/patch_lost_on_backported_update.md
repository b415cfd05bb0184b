# A patch did not carry over to a backported update

Found by an independent model-run test of publishing and Debian. The build failed on the changelog's hunk.

**Cause.** The script cut the changelog back to a heading that the update lacks.

**Fix.** It removes the changelog's hunks from the patch instead. Cost: the next import rebuilds every Debian source.

**Test.** `versionless_patch_applies_whatever_the_changelog_has`.
