# A suspended operator used up a volunteer's monthly limit

**Found** by an independent model-run test.

**Cause.** An access key never expired, and the cache knew no roster.

**Fix.** Its builder asks every scheduler for the suspended operators, and the cache answers 403 to those that any of them names. Rotating the keys was rejected: each rotation would change the list for the whole fleet.

**Cost.** One more request to each scheduler every 5 s. After a restart, every key works until the first answer. An operator that is not suspended can still use up the limit.

**Test.** `a_cache_fills_only_for_operators_that_receive_what_they_request` for the refusal. Only tests/system/mirror/suspended_operator_exhausts_cache.py covers the schedulers.
