# A yanked binary came back from another patch

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** apt installed the yanked file from an earlier release, or from a later one whose patch differed only in its timestamps
  (`regenerated_patch_restores_yanked_file.sh`). The yank of a source had the second fault too.
- **Cause.** A binary that depends on a sibling was yanked only by its patch's digest, so that a correction of the sibling is not withheld.
- **Fix.** `yank` also publishes a combination, `VERSION+build.FILE+with.SIBLING...`: the file beside the files that it depends on, for the
  named release and each earlier one with that file. For a source it names `out`, which has the digest of every binary. `--undo` withdraws
  the combinations with their patch.
- **Rejected.** Yanking the file brings back `debian/yank_of_binary_blocks_correction.md`. A digest without timestamps would void the
  existing yanks at the next import, and misses an edit of an unrelated sibling.
- **Cost.** Such a yank reads every earlier release. Earlier clients ignore combinations. So do `list` and a `sync` from
  installed packages, whose manifests have no siblings.
- **Tests.** `only_a_new_sibling_corrects_a_yanked_binary`, both scripts, and `debian/yanked_files_return_under_another_patch.sh`.
