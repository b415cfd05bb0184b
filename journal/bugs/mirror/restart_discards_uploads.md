# A mirror's restart discarded unfinished uploads

**Found** by reading.

**Cause.** A partial file had a random name, and the next process deleted it.

**Fix.** From 1 MiB on, it is named after its header and kept. When an uploader returns, each frame is verified and written again, so nothing has to be synced earlier.

**Cost.** For up to 10 minutes after a start, those files use disk space outside the quotas, unless the disk is nearly full.

**Test.** `an_upload_resumes_after_a_restart_with_its_intact_frames`.
