# An eviction during a copy was reported as a disk error

**Found** in the logs of a soak test, on two mirrors. Such an error fails `/health` for 5 s.

**Cause.** By reading: a pass can delete a new file before its insertion is recorded, which then failed to read the metadata.

**Failed attempt.** The insertion counted as evicted. A model-run review found that the mirror then acknowledged an upload whose file
was gone, and dropped its repair entry. That is worse, so it was undone.

**Test.** `a_file_that_is_evicted_before_it_is_recorded_is_no_disk_error` is expected to fail.
