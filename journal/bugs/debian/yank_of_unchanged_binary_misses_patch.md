# A yank selected an earlier patch with the same file

Found by an independent model-run test of the fixes to publishing and Debian. `yank` succeeded, and apt installed the faulty
patch.

**Cause.** The search skipped every later build of a file that it had seen.

**Fix.** Each later patch with that file matches too, also for a version with a revision. `yank` reports the ambiguity, and
`--release` selects the patch. A file that was first built without a patch is yanked alone, since no patch caused it. Cost: more
yanks need `--release`.

**Test.** `later_patch_with_an_unchanged_file_has_its_version_too`.
