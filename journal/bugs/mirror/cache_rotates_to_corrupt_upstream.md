# One corrupt upstream fails every third install through a cache

**Found** by an independent model-run check of the fixes in [Slow sources](../../slow-sources.md).

**Cause.** A cache's upstream servers take turns so that a retry reaches another, but the client never asked a source again after invalid evidence.

**Fix.** If no source has a usable answer, the client asks the servers with invalid ones again, at most twice, and only in the first 5 s.

**Cost.** A refusal for invalid evidence takes up to three requests to each server. Under concurrent installs a retry can reach the corrupt upstream again.

**Test.** tests/system/mirror/cache_rotates_to_corrupt_upstream.py.
