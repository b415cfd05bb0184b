# A smaller quota held one transaction for over 40 s

**Found** in a full-size run of `large`, after a mirror was moved to a smaller disk.

**Cause.** Each dropped claim read every account and every claim deleted before it, and one transaction dropped them all.

**Fix.** [A heap of accounts, and at most 1,024 claims in each update](../../mirror-restarts.md#shrinking-a-pool).

**Cost.** A pool can exceed its capacity until the further updates have run.

**Tests.** `a_pool_far_above_its_capacity_shrinks_in_bounded_updates` and `one_call_drops_the_same_claims_as_a_call_for_each`.
