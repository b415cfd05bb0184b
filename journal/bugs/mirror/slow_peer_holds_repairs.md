# A slow peer holds repairs beside a fast one

Found by an independent model-run check of the fixes for copies.
After 30 s, a mirror with a new disk lacked most of 8 outputs of 20 MB, which the farther peer sends in 1 s. 0.2.0 has it too.

**Cause.** By reading: if the slow peer delivers first, the fetcher's typical rate is that peer's own, so it never hedges.

**Fix.** Not tried. The candidate is one hedged request to each source without a measured rate, which costs bytes on the congested links of a large rollout.

**Test.** The script, as an expected failure.
