# A read during an outage made a source count as lost

Found by an independent model-run check of [the offloading](../../log-small-disks.md).
After one `GET` while the store was down, `publish` reported a lost source.

**Cause.** A failed read marks the object unreadable, and a probe answered 404 for those.

**Fix.** Only [the store's own answer](publish_skips_deleted_object.md) gives 404.

**Test.** The script.
