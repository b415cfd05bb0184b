# `verify` ignored `subdirectory`

Found by an independent model-run check of `verify`. uv installed a directory outside the project.

**Cause.** Only `path` was read.

**Fix.** Both count, and any other field makes the entry `not covered`. See [lock coverage](../../lock-coverage.md), also for the cost.

**Test.** The script, and crates/hearth-import/src/verify/tests.rs.
