# `verify` ignored a workspace outside the project

Found by an independent model-run check of clients. `verify` exited 0, and the installer took code that no witness had rebuilt.

**Cause.** Only a link entry reported an outer directory, and `workspaces` needs none.

**Fix.** Outer entries count unless every glob of `workspaces` is inside. See [what `verify` may call covered](../../lock-coverage.md).

**Test.** tests/system/client/verify_ignores_outside_workspace.py, and `npm_project_passes_only_if_no_source_can_replace_an_entry`.
