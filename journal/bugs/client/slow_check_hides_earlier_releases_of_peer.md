# A slow check hid a peer's earlier releases

Found by an independent model-run check of [the copy's timeout](peer_of_many_releases_has_no_evidence.md), which caused it.
If a check took 20 s to read, the peer never served an earlier release.

**Cause.** The first pass of each refresh discarded the checks' ranges, and the second spent its time on them again.

**Fix.** The first pass visits the previous copy's checks.

**Test.** The script, which CI skips.
