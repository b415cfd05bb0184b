# A response without a length cancels honest bundles

**Found** by an independent model-run check of the fixes in [Slow sources](../../slow-sources.md). A source that sent 4 MB without `Content-Length`, and then 24 kB/s, held an install for over 45 s.

**Cause.** The race took a response of unknown length to be about to finish, and cancelled the others.

**Fix.** Such responses are compared by rate alone.

**Test.** tests/system/mirror/endless_response_cancels_honest_bundles.py, and in CI `a_slow_leader_of_unknown_length_cancels_no_faster_response`.
