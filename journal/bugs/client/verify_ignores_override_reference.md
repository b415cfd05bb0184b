# `verify` ignored the override `$NAME`

Found by an independent model-run check of clients. `verify` exited 0, and the installer took code that no witness had rebuilt.

**Cause.** The reference was not compared with nested entries.

**Fix.** It is replaced by the specifier that it stands for. See [what `verify` may call covered](../../lock-coverage.md).

**Test.** tests/system/client/verify_ignores_override_reference.py, and `npm_project_passes_only_if_no_source_can_replace_an_entry`.
