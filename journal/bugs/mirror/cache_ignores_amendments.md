# Cache ignores amendments

Found by an independent model-run test of the operator's tools.
After the mirrors moved, nothing installed through a cache with `trust_file`.

**Cause.** It read only the genesis charter.

**Fix.** It follows and stores the charter as a builder does.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** The script in tests/system, which CI requires.
