# A volunteer's cache received 15 times its monthly limit

**Found** by an independent model-run test.

**Cause.** A fill was counted only after it had ended.

**Fix.** It reserves its largest possible size first, and is refused if that exceeds the limit.

**Cost.** A crash leaves the reservation counted. Failed fills were [counted later](failed_fill_is_not_counted.md).

**Test.** `a_cache_fills_only_for_operators_that_receive_what_they_request`, and tests/system/mirror/cache_fills_exceed_monthly_limit.py.
