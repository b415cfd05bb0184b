# log/compressible_source_blocks_recovery

Found by an independent model-run test of the log. A replica never recovered if the uncompressed size of its
missing sources exceeded its free space.

**Cause.** Recovery checked the sum of the uncompressed sizes, but blobs are stored compressed.

**Fix.** That check is removed. Each write checks its stored size.

**Cost.** A blob that does not fit is downloaded again at each attempt.

**Test:** the script, which CI requires.
