# Status omits new replica

Found by an independent model-run test of the log.
While the log was down, `replica status` listed a removed replica and not its replacement.

**Cause.** It fell back to the genesis charter.

**Fix.** It uses the latest signed chain that any node knows.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** The script in tests/system, which CI requires.
