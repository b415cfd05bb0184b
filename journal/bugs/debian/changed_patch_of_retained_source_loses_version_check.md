# A changed patch of a removed source lost its check of versions

- **Found by** an independent model-run check of the fixes of retained sources.
- **Symptom.** A patch that sets the version was accepted, although the recipe had listed the versions.
- **Cause.** The list was derived again from the file's comment or the archive, and an older file of a removed source has neither.
- **Fix.** A recipe that has the list keeps it. A recipe of 0.2.0 has none, so that case is open: nothing shows which of its binaries have a version of their own.
- **Test.** `changed_patch_of_a_removed_source_keeps_the_versions_of_its_recipe`. The script shows the open case, and is expected to fail.
