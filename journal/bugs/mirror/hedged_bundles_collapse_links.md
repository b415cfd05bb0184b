# Hedged bundles collapse the mirrors' links

**Found** by an independent model-run check of a crowd of installs. At 60% of the links, the backlog of a pause of 10 s never drained.

**Cause.** Below 256 KiB/s a client read the same bundle from every mirror to its end.

**Fix.** A response that has fewer bytes than another and will finish later is cancelled at 32 KiB, and hedges pause. See [Slow sources](../../slow-sources.md).

**Cost.** A source that wins a race and then trickles is raced again only after 4 s.

**Test.** tests/system/mirror/hedged_bundles_collapse_links.py, and in CI `slow_sources_send_a_large_answer_about_once_and_a_leading_liar_is_overtaken`.
