# Uploads never recover from a pause of the mirrors

**Found** by an independent model-run check of a rollout. After a pause of 8 s the mirrors received 7.5 bytes for each that they stored.

**Cause.** Every voucher resent a frame after 2 s. A waiting voucher saw no progress and moved to the next mirror, rates from before the congestion made each mirror look slow, and hedged uploads ran to their end.

**Fix.** Takeovers have a budget, a response shows the bytes that others have sent, only concurrent rates are compared, and a hedged upload ends when an earlier mirror responds. See [Slow sources](../../slow-sources.md).

**Cost.** An operator without budget waits 3 s for a silent voucher instead of 2 s, and 30 s for one that trickles.

**Test.** tests/system/mirror/paused_mirrors_collapse_uploads.py, and in CI `duplicates_on_a_congested_link_stay_within_the_budget`, `a_silent_or_trickling_uploader_delays_another_for_a_bounded_time`, `a_hedged_upload_ends_when_the_first_server_responds`.
