# A peer with many releases had no evidence

Found by an independent model-run check of peers.
With packages of 22 releases and a mirror 200 ms away, a peer served nothing after 332 s. The [fix for superseded packages](peer_cannot_serve_superseded_install.md) caused it.

**Cause.** It read each release in turn, and discarded all of it at its timeout of 300 s.

**Fix.** A copy starts no earlier release after 20 s, and the next refresh continues from its ranges. Checks come before the earlier releases.

**Cost.** Behind a distant mirror, the oldest releases, pinned ones too, take several refreshes.

**Test.** The script, and `the_timeout_omits_earlier_releases_and_never_the_latest`.
