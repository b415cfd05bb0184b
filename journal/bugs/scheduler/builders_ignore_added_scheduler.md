# Builders ignore added scheduler

Found by an independent model-run test of the operator's tools.
After the only scheduler was removed and another added, builders idled for minutes.

**Cause.** A charter without a scheduler caused no failure, and so no refresh.

**Fix.** The poller requests a refresh while it has no scheduler.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** The script in tests/system, which CI requires.
