# An eviction during a copy was reported as a disk error

**Found** in the logs of a soak test, on two mirrors. Such an error fails `/health` for 5 s.

**Cause.** By reading: a pass can delete a new file before its insertion is recorded, which then failed to read the metadata.

**Failed attempt.** The insertion counted as evicted. A model-run review found that the mirror then acknowledged an upload whose file
was gone, and dropped its repair entry. That is worse, so it was undone.

**Fix.** Such an insertion has its own result. Nothing is announced, the repair entry stays, and an upload gets 503. Two related mistakes ended with it: a chunked
upload was acknowledged whatever its recording returned, and a large upload that its quota evicted at once was acknowledged and announced.

**Cost.** The builder repeats that upload.

**Tests.** `a_file_that_is_evicted_before_it_is_recorded_is_no_disk_error` and `the_last_chunk_fails_if_its_file_is_deleted_before_it_is_recorded`.
