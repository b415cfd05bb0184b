# A cache fails behind busy mirrors

**Found** by an independent model-run check of a crowd of installs. With queues of 7 s, most installs through a cache exited 4.

**Cause.** The cache left an upstream after 5 s, before its request reached the head of the queue.

**Fix.** It waits 15 s, as a client does. See [Slow sources](../../slow-sources.md).

**Cost.** With only hung upstream servers, its 503 comes 10 s later.

**Test.** tests/system/mirror/cache_fails_behind_busy_mirrors.py, and in CI `a_bundle_request_outlasts_the_queue_of_a_busy_upstream`.
