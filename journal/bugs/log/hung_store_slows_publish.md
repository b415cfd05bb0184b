# A hung store slows `publish`

Found by an independent model-run check of [the offloading](../../log-small-disks.md).
After an accepted loss and with a hung store, an unchanged `publish` of 400 offloaded sources takes 50 s instead of 1 s. [The probe of the store](publish_skips_deleted_object.md) caused it.

**Cause.** Each probe waits for the client's timeout of 1 s, eight at a time.

**Fix.** None. Without the probe a replica reports either a stored source as lost or a lost one as stored, which is worse.

**Test.** The script, as an expected failure.
