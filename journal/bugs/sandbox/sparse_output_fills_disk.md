# A sparse output filled the disk

Found by an independent model-run test of the sandbox. An unrelated build was void.

**Cause.** Normalization copies holes and hard links after the last check of the headroom.

**Fix.** The final scan adds up those bytes, and voids the run unless the headroom remains after them.

**Cost.** On a compressing file system the estimate is too high. Two builds that end together can both pass the check.

**Tests.** The script `sandbox/sparse_output_fills_disk` in tests/system.
