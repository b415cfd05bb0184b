# Mirrors were healthy while their copies lagged

**Found** by an independent model-run check of mirrors. An output had one copy 40 s after its acceptance, and a permitted disk replacement lost it.

**Cause.** A queued or running copy of a new blob never counted as missing.

**Fix.** A copy that has waited for 30 s, while a peer may store the blob, fails `/health`. See [the decision](../../mirror-deletions.md).

**Cost.** Mirrors whose links cannot keep up with a rollout fail `/health`. They still serve.

**Test.** `a_copy_lags_only_while_a_peer_may_store_the_blob`, and tests/system/mirror/health_ok_while_copies_lag.py.
