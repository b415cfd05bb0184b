# Slow readers block all bundles

**Found** by an independent model-run check of a crowd of installs. Beside 450 slow readers of bundles at each mirror, another install got only 503.

**Cause.** A reader decided for how long its answer held the mirror's memory, and all answers shared that memory. The reserve that blobs have did not apply,
because it separates responses by size, and a slow reader's bundle is as large as a fast one's.

**Fix.** Blobs and evidence share `ResponseBudget`, whose last eighth no slow reader can keep. An answer that is sent from there ends, if it is the slowest, when
another needs the space. Its client then reads the static files. See [Saturation](../../saturation.md#slow-readers).

**Cost.** The budget grew from 512 to 640 MiB, so that every answer that was served before is still never ended. While it is full, the cache of bundles (256 MiB) comes in addition.

**Test.** tests/system/mirror/slow_readers_block_all_bundles.py, and in CI `unread_answers_stay_within_the_budget_and_block_no_later_one`.
