# Host errors of a few packages stopped a subscriber's other builds

**Found by.** An independent model-run check of the scheduler.

**Symptom.** A subscriber with one slot and five packages that did not fit on its disk built no later package.

**Cause.** A subscriber has a window of 3.5 jobs for each slot, and only a vote ended a job.

**Fix.** After three errors a job leaves the window. It returns 30 s later if no other action needs the room. Leaving it to the hourly retry would have made a brief fault cost an hour.

**Tests.** The script, and `host_errors_of_some_duties_block_no_other_and_are_retried`.
