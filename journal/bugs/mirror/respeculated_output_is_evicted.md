# An output that was speculated again could be evicted

**Found** by a model-run review of the code. It was not seen on a running network.

**Cause.** A refuted output kept its position in the eviction order when another action speculated the same bytes, so a running pass deleted it without confirmations.

**Fix.** A new speculation removes it from that order. See [the decision](../../mirror-deletions.md).

**Cost.** None.

**Test.** `a_refuted_output_that_is_speculated_again_is_no_eviction_candidate`.
