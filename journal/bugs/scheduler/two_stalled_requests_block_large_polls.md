# Two idle requests blocked the large polls of their address

**Found by** an independent model-run test of the planner and the release reports.

**Symptom.** Every poll over 16 KiB from that address got 429, and the release stalled. 4ae497b did not have this bug.

**Cause.** The limiter reserved a body's declared length before any of it arrived, and kept it until the body ended.

**Fix and cost.** A body takes its permit after its first chunk, and gives it up after 250 ms of reading. Slower bodies are finished without one, so the limit bounds their rate (8 MiB per second for an address) and not their memory. A sender that keeps starting large bodies still delays large polls at its own address, and can make them get 429.

**Tests.** `stalled_bodies_block_no_large_poll_of_their_address`, and tests/system/scheduler/two_stalled_requests_block_large_polls.sh.
