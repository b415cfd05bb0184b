# The expiry metric counts a certificate that a client may not need

Found by an independent model-run check of the operators' tools.
With a cross-signed copy of the root in the chain, the metric showed 2 days, although a client that trusts the root has 90.

**Cause.** The metric takes the earliest expiry in the chain, since it once missed an intermediate's.

**Fix.** None. The server cannot know its clients' roots: one that trusts only the older root does fail after 2 days. A missed expiry is worse than an early alert, so the earlier fix stays.

**Test.** The script, as an expected failure.
