# A full mirror downloaded a large output without an end

**Found** by an independent model-run check of mirrors. With 40 MB free and an output of 60 MB, its peers sent over 1 GB in 30 s.

**Cause.** Only a failed write showed that the blob did not fit, and the copy was retried after 0.5 s.

**Fix.** If the uncompressed size does not fit, the mirror asks its sources for the stored size, and downloads only if the smallest answer fits.
The uncompressed size alone would refuse compressible outputs for which there is space.

**Cost.** One `statvfs` for each single copy, and on a full disk one `HEAD` request to each source for each attempt.

**Test.** tests/system/mirror/full_mirror_downloads_without_end.py, and in CI `a_blob_that_does_not_fit_is_not_downloaded`.
