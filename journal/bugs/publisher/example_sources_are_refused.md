# The example collection did not build

Found by a model-run [measurement of the sandbox](../../cost-of-fixes.md#the-sandbox). `hearth build` of `examples/prepare.sh full` refused a source as possibly secret.

**Cause.** The recipes lacked `allow.private_keys`. a58d3112 already refused eight upstream archives for their test keys. The later rule on containers that cannot be searched added
xz, zstd and libarchive, whose test files are damaged or uuencoded. CI builds only the `base` subset, which has none of them.

**Fix.** The eleven recipes allow their archives, each of which is pinned by its SHA-256. No output changes.

**Test.** `publisher/example_sources_are_refused` in tests/system. It downloads the archives, so only `tests/run-all` runs it.
