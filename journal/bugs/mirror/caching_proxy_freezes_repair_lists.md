# Behind a caching proxy, no output was restored

**Found** by an independent model-run test of the mirrors. The proxy kept the lists of missing and lost blobs.

**Cause.** Only the blob routes had a default `Cache-Control`.

**Fix.** The listener of every node sends `no-store` unless the route sets the header.

**Cost.** 25 bytes for each such response.

**Test.** `a_response_without_cache_control_is_not_cacheable`. The script is tests/system/mirror/caching_proxy_freezes_repair_lists.py.
