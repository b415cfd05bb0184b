# A large rebuild fills the mirrors' links with blobs that caches hold

**Found** in [the full-size runs](../../where-time-goes.md) of `large`, and again at scale 0.1. Those runs also opened a connection for nearly every request to a cache.

**Cause, fix and cost** are in [Overload of the caches](../../cache-overload.md).

**Tests.** `a_refused_batch_is_repeated_as_a_batch`, `a_busy_cache_fills_and_responds_only_for_other_caches`, `a_cache_that_was_offline_fills_from_its_successor`,
`a_pause_of_all_caches_sends_no_reader_to_the_mirror`, `copies_do_not_displace_the_blobs_from_upstream` and `a_silent_cache_is_omitted_unless_most_are_silent`.
