# A root layer was built again for each run

**Found by.** An independent model-run check of the scheduler's and the builder's fixes.

**Symptom.** Under `max_disk_bytes = "200 MB"`, ten packages with a common layer of 25 MB and 3 s took 39 s instead of 6 s, beside an almost empty data directory.

**Cause.** 92bbcfae shrank the derived trees to their share of 10% after each run, whatever the inputs used of theirs.

**Fix.** The two caches share their limit. Unused derived trees beyond their own share stay only while the inputs leave room, and until a run that does not use them, so a stale root displaces no input. The trees that a run has pinned displace unused inputs, or a full cache of inputs would bring the bug back. The cost is that a run under the quota reads the derived trees' manifests three times instead of once.

**Tests.** The script, and `derived_trees_use_the_quota_that_the_inputs_leave`.
