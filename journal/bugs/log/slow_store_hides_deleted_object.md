# A slow store hid a deleted object

Found by an independent model-run check of [the offloading](../../log-small-disks.md).
With a store that answers in 600 ms, `publish` left a lost source lost. The answer 409 caused it.

**Cause.** The replica's two requests together outlasted the client's probe of 1 s.

**Fix.** They run concurrently.

**Cost.** With a store that needs over 1 s, `publish` uploads the source only after a read or the daily check has removed its stub.

**Test.** The script, which CI skips.
