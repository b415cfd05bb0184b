# A replica that waits for its amendment serves no metrics

Found by an independent model-run check of histories.
It answers 503 on `/metrics` and `/v1/version`, so by reading `HearthNodeDown` fires for a running node. 0.2.0 has it too.

**Cause.** `find_own_id` serves only the routes of the discovery.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
