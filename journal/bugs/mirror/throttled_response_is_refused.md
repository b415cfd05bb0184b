# A source that throttles each response is refused

**Found** by an independent model-run check of the fixes in [Slow sources](../../slow-sources.md). A source sent 2 MiB quickly and then 32 kB/s. The install exited 4 after 14 s.

**Cause.** The [trickle probe](bad_sources_delay_refusal.md) took a fast start of the blob as proof that the slow frame is invalid. Any limit for each response passes that probe.

**Fix.** After a passed probe the frame is requested again, beside the first request, and the install is refused only if that yields nothing for 5.3 s. The probe has the size of a
frame, so a throttled source that passes it sends the frame in time.

**Cost.** Such a source costs a wait of 8 s, a probe of 512 KiB and a partial frame each time its limit begins.

**Test.** tests/system/mirror/throttled_response_is_refused.py, and in CI `install_leaves_a_source_that_trickles_one_frame_but_not_a_link_that_became_slow`.
That test's bad source had answered every range request quickly. It now trickles the frame in each response, and the throttled source is a third case.
