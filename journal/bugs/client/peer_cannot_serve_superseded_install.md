# A peer could not serve a superseded package

**Found by.** An independent model-run check of the client.

**Symptom.** After a later release had changed a peer's package, no offline install from that peer worked.

**Cause.** The peer kept the evidence of a package's own release only if it was pinned.

**Fix.** It keeps that of each package, within half of the limit on reads, so that a profile of many releases cannot cost it the latest one.

**Test.** The script of this name.
