# `verify` ignored the URL of a dependency

Found by an independent model-run check of `verify`. `npm ci` installed another tarball of the same version.

**Cause.** Specifiers were not read.

**Fix.** Each must select its entry. See [lock coverage](../../lock-coverage.md), also for the cost.

**Test.** The script, and crates/hearth-import/src/verify/tests.rs.
