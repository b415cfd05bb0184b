# A large closure never reaches a rate-limited builder

**Found** by an independent model-run test. At 1 Mbit/s, an assignment with 10,000 closure nodes never arrived.

**Cause.** The timeout of 5 s covered the whole body.

**Fix.** It applies to each chunk. See [message sizes](../../message-sizes.md), also for the cost.

**Test.** tests/system/builder/download_rate_times_out_polls.py, and in CI `response_may_outlast_the_timeout_while_its_chunks_arrive`.
