# A quilt patch that the rules applied to a copy failed the build

Found by an independent model-run test of the fixes to publishing and Debian. The error claimed that the build did not apply it.

**Cause.** Only the source's top directory was checked for the result.

**Fix.** Each directory below it that has a file of the patch is checked too, unless it had the result before the build. Cost:
rules that delete their copy still fail the build, and the next import rebuilds every Debian source.

**Test.** `quilt_patch_may_be_applied_to_a_copy_of_the_source`.
