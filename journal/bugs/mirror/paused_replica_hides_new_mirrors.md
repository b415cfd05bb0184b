# Paused replica hides new mirrors

Found by an independent model-run test of the known bugs.
With two replicas paused, a new client sometimes did not find the new mirrors.

**Cause.** It asked the replicas in turn, for 1 s in all.

**Fix.** It asks all nodes at once, for up to 3 s.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** The script in tests/system, which CI requires.
