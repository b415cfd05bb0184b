# `yank --undo` restored a patch that was not yanked

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** It printed "Restored", and the yank of the later patch with the same file remained.
- **Cause.** A revision always selected its own release.
- **Fix.** If only a later patch is yanked, `--undo` lists the releases and asks for `--release`. Selecting that patch would be wrong: it
  may have been yanked for another file, and a repeated `--undo` would restore it.
- **Test.** The script.
