# A builder signed an output after a failed writeback

Found by an independent model-run test of disk faults. A file read as zeros after its pages were reclaimed.

**Cause.** No call of the build fails in that case.

**Fix.** [The writeback error counter](../sandbox/failed_sync_is_signed.md) voids the run. For the time between the run and the end of hashing, `sync_file_range` reads each output file's own counter; no test injects a fault there.

**Cost.** One more open of each output file.

**Tests.** The script `scheduler/builder_signs_after_failed_writeback` in tests/system, and `sandbox/build_survives_failed_writeback`.
