# `publish` took an offloaded source for lost

Found by an independent model-run check of the fixes for accepted losses.
After any accepted loss, an unchanged `publish` exited 4 if the URL of an offloaded source was dead. The upload of lost sources caused it.

**Cause.** `HEAD` looked only at the disk, and its 404 from a majority counts as a loss.

**Fix.** A replica with a stub answers 409, which counts neither as a copy nor as a loss. An [earlier fix](../../log-small-disks.md#sources) answered 200, which acknowledged a release whose object was truncated.

**Test.** The script, and `a_probe_reports_an_offloaded_source_neither_as_present_nor_as_absent`.
