# `verify` ignored a wheel's tags

Found by an independent model-run check of `verify`. uv built the sdist with an unpinned backend.

**Cause.** Only the hash was compared.

**Fix.** The name must be that of the rebuilt file, and one wheel must fit every platform. See [lock coverage](../../lock-coverage.md), also for the cost.

**Test.** The script, and crates/hearth-import/src/verify/tests.rs.
