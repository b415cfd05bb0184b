# `verify` ignored a symlink out of the project

Found by an independent model-run check of clients. `verify` exited 0, and the installer took code that no witness had rebuilt.

**Cause.** Only the text of a path was checked.

**Fix.** Symlinks are resolved, for uv and npm. See [what `verify` may call covered](../../lock-coverage.md).

**Test.** tests/system/client/verify_ignores_symlink_out_of_project.py, and `npm_project_passes_only_if_no_source_can_replace_an_entry`.
