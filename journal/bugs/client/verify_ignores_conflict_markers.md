# `verify` ignored conflict markers

Found by an independent model-run check of `verify`. npm installed another tarball than the verified one.

**Cause.** npm drops the lines with such markers, even inside strings.

**Fix.** Such a lock is refused. See [lock coverage](../../lock-coverage.md), also for the cost.

**Test.** The script, and crates/hearth-import/src/verify/tests.rs.
