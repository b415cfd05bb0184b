# A peer cannot serve a replacement whose rebuild is pending

Found by an independent model-run check of peers.
With the uplink down, the install exits 4.

**Cause.** Only the log can confirm that the peer does not withhold the rebuild.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
