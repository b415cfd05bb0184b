# `publish` skipped a source whose object was deleted

Found by an independent model-run check of [the offloading](../../log-small-disks.md).
After an accepted loss, `publish` exited 0 and left the source lost. The [answer 409](store_outage_reports_lost_source.md) caused it.

**Cause.** The replica answered from its stub alone.

**Fix.** It answers 404 if the store has its marker and lacks the object.

**Cost.** A probe of an offloaded source waits for the store, for up to 2 s.

**Test.** The script, and `a_probe_reports_an_offloaded_source_neither_as_present_nor_as_absent`.
