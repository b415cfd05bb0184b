# `verify` ignored the section for npm 6

Found by an independent model-run check of `verify`. npm 6 installed another tarball than the verified one.

**Cause.** Only `packages` was read.

**Fix.** Both sections must agree. See [lock coverage](../../lock-coverage.md), also for the cost.

**Test.** The script, and crates/hearth-import/src/verify/tests.rs.
