# `verify` ignored `scripts` in a lock entry

Found by an independent model-run check of `verify`. `npm ci` ran them.

**Cause.** Unknown fields were accepted.

**Fix.** They make the entry `not covered`. See [lock coverage](../../lock-coverage.md), also for the cost.

**Test.** The script, and crates/hearth-import/src/verify/tests.rs.
