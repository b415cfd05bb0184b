# One operator could occupy every response of a volunteer's cache

**Found** by reading the code.

**Cause.** The 32 slots had no owners.

**Fix.** An operator gets at most 24.

**Cost.** Its machines get 429 earlier. Two operators together can still occupy all slots.

**Test.** `a_cache_refuses_beyond_its_slots_and_its_monthly_limit_even_after_a_restart`.
