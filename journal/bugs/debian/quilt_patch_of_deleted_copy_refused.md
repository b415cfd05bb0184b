# A quilt patch that the rules applied to a deleted copy failed the build

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** The error claimed that the build did not apply it.
- **Cause.** Only the tree after the build was checked.
- **Fix.** Before it fails, the check builds a copy again, with a `patch` on `PATH` that records each result. The first build does not use
  that wrapper, since `configure` may put its path into a binary.
- **Cost.** Such a source is built twice. Rules that use another program than `patch` on a deleted copy still fail.
- **Tests.** `quilt_patch_may_be_applied_to_a_copy_that_the_build_deletes` and the script.
