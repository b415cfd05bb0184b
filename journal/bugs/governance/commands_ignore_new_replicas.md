# Commands ignore new replicas

Found by an independent model-run test of the operator's tools.
After all three founding replicas were replaced, nobody could publish, yank or amend.

**Cause.** Commands built their log client from the genesis charter.

**Fix.** They start from the stored charter, store each later one, and ask replicas, schedulers and mirrors for amendments.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** The script in tests/system, which CI requires.
