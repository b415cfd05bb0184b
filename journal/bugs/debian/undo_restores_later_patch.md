# `yank --undo` restored a later patch too

- **Found by** an independent model-run test of the Debian channel, in the unreleased commit e2f7839.
- **Symptom.** `yank --undo demo 1.0-1+~r1` also withdrew the yank of `1.0-1+~r2` if one binary was unchanged. apt installed the faulty patch.
- **Cause.** `select_patches` matches each later patch with an unchanged file, and `--undo` skipped the check for ambiguity.
- **Fix.** `--undo` selects the release that the revision names. A version without a revision is ambiguous if several of its patches are yanked.
- **Cost.** That case needs `--release`.
- **Tests.** `undo_restores_later_patch.sh` and `undo_of_ambiguous_version_restores_both.sh` in `tests/system/debian4`.
