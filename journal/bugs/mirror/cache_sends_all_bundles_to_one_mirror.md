# A cache sends all bundle requests to one mirror

**Found** by an independent model-run check of a crowd of installs. One mirror's link was full, and two were idle.

**Cause.** The cache stayed with one server while its headers arrived within 500 ms.

**Fix.** A request goes to the server with the fewest, and equal ones take turns. See [Slow sources](../../slow-sources.md).

**Cost.** The order of `upstream` no longer selects the server for bundles. Equal bundles are still not shared.

**Test.** tests/system/mirror/cache_sends_all_bundles_to_one_mirror.py, and in CI `bundle_requests_reach_every_upstream`.
