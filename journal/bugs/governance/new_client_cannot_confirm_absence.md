# New client cannot confirm absence

Found by an independent model-run test of the operator's tools.
After most replicas were replaced, a new client could not confirm that a package is absent.

**Cause.** It adopted a newer charter only if the mirrors differed, and kept asking the old replicas.

**Fix.** It repeats the query with the replicas of the attested charter.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** The script in tests/system, which CI requires.
