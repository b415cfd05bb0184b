# `/health` was 200 before a mirror had its new share

**Found** by an independent model-run test of the known issues. An operator who removed mirrors one at a time, guided by `/health`, lost 10 of 324 blobs.

**Cause.** Only the periodic scan applied a new placement.

**Fix.** A start, a change of mirrors and a failed flush of the table each request a full scan. `/health` fails from when the evidence has the amendment until that scan and its copies have ended. Variants and failure logs count until one attempt has failed, since they may not exist.

**Cost.** After a start, `/health` waits for a scan of all files, and not only of 1,000.

**Test.** `a_mirror_is_healthy_only_once_it_has_copied_its_new_share_from_removed_mirrors`, and tests/system/mirror/rolling_mirror_removal_loses_blobs.py.
