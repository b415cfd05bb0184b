# `verify` did not cover a lock with npm's own range syntax

Found by an independent model-run check of `verify`. Beside a workspace or an alias of the same name, the satisfied range `>= 1.0.0 < 2` gave `not covered`.

**Cause.** Ranges were split at spaces and read in Cargo's syntax.

**Fix.** Spaces after an operator, `v`, `~>` and hyphen ranges are translated. Any other syntax still counts as unsatisfied, which can only refuse. No cost.
A comparison with npm's `semver` on 300,000 random pairs also showed an older error: `1.0.0-a || *` counted as satisfied by `1.0.0-a`, although npm reduces it to `*`. That is fixed too.

**Test.** `ranges_follow_npm`, and tests/system/client/verify_refuses_npm_range_syntax.py.
