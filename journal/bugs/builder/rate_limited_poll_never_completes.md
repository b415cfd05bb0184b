# A rate-limited builder never receives its assignments

**Found** by an independent model-run test. At 1 Mbit/s, 32 assignments with 1.4 MB of recipes never arrived.

**Cause.** One response held them all, and the timeout of 5 s covered its whole body.

**Fix.** A response ends after 128 KiB of recipes, and the timeout applies to each chunk. See [message sizes](../../message-sizes.md), also for the cost.

**Test.** tests/system/builder/rate_limited_poll_never_completes.py, and in CI `response_may_outlast_the_timeout_while_its_chunks_arrive`.
