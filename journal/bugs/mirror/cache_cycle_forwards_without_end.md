# Caches that listed each other forwarded a request forever

**Found** by an independent model-run test. One install used all their descriptors.

**Cause.** A cache could not recognize its own request. Lookups of a size had the same cycle, and the fills of an absent blob kept restarting each other.

**Fix.** Each upstream request lists the caches that it has passed through, in `CDN-Loop`. A cache that finds itself there answers 404 for a blob, and otherwise 508.

**Cost.** If many caches all list each other, a request for an absent file still visits every path between them.

**Test.** `caches_that_list_each_other_end_a_request_after_one_cycle`, and tests/system/mirror/cache_cycle_forwards_without_end.py.
