# Unsent bundles exhaust a mirror's memory

**Found** by an independent model-run check of a crowd of installs. The mirror held a bundle for each of 3,000 slow readers.

**Cause.** Only the assemblies had a limit.

**Fix.** An answer of over 64 KiB is charged to 512 MiB until its last reader has it, and beyond that gets 503. With 1 GiB the mirror still grew by 1.57 GB. See [Slow sources](../../slow-sources.md).

**Cost.** Slow readers can keep out other large bundles, and a refused bundle has been assembled.

**Test.** tests/system/mirror/unsent_bundles_exhaust_memory.py, and in CI `large_answers_are_refused_until_the_readers_of_earlier_ones_finish`.
