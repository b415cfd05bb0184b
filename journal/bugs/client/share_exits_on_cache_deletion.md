# `share` exited when the cache was deleted

**Found by.** An independent model-run test of the client.

**Symptom.** It exited 1 at its next scan.

**Cause.** Any error of a scan ended the server.

**Fix.** A scan creates and locks a missing directory again. Other errors are logged, and the next scan retries.

**Cost.** None.

**Test.** The script, and client/share_serves_after_cache_deletion, which CI requires.
