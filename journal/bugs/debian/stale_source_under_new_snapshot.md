# A new snapshot was published with the old source

Found by an independent model-run test of the fixes to publishing and Debian. `1.0+git20270101` had the content of
`1.0+git20260101`.

**Cause.** Recovery from the network compared versions up to their first `+`.

**Fix.** It ignores only a final `+patch.DIGEST`. `+bN` is not ignored, because outside Debian it may name another source. Cost:
with a cold cache, a dead URL under any other new version fails.

**Test.** `new_version_never_takes_the_released_source_of_its_old_digest`.
