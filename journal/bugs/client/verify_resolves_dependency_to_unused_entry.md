# `verify` resolved a dependency to an entry that npm ignores

Found by an independent model-run check of clients. `verify` exited 0, and the installer took code that no witness had rebuilt.

**Cause.** It searched `node_modules/node_modules`, which npm does not.

**Fix.** An entry whose path is not in npm's tree is `not covered`. See [what `verify` may call covered](../../lock-coverage.md).

**Test.** tests/system/client/verify_resolves_dependency_to_unused_entry.py, and `npm_project_passes_only_if_no_source_can_replace_an_entry`.
