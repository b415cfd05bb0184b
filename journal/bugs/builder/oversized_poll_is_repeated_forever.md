# A poll that is too large is repeated forever

**Found** by an independent model-run test. 20 runs with 380 outputs ended while the scheduler restarted, and their builder never polled successfully again.

**Cause.** A poll listed every finished run with its outputs, and exceeded the scheduler's 1 MiB.

**Fix.** A poll lists 128 KiB of finished runs, and the others as active until they fit. See [message sizes](../../message-sizes.md), also for the cost.

**Test.** tests/system/builder/oversized_poll_is_repeated_forever.py, and in CI `large_results_are_each_reported_in_polls_of_bounded_size`.
