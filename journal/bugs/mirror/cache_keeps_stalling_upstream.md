# A cache keeps an upstream whose responses stall

**Found** by an independent model-run check of a crowd of installs. Every install through the cache failed beside two healthy mirrors.

**Cause.** The cache preferred the last server whose response header was a success.

**Fix.** A body that is silent for 5 s ends and demotes its server, and servers take turns. See [Slow sources](../../slow-sources.md).

**Cost.** None measured.

**Test.** tests/system/mirror/cache_keeps_stalling_upstream.py, and in CI `an_upstream_whose_body_stalls_is_left`.
