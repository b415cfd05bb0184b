# Two runs deadlocked on a slot and the input quota

**Found by.** An independent model-run check of the scheduler.

**Symptom.** One-slot builders with `max_disk_bytes` and a slow download held two runs that never started.

**Cause.** A long download freed its slot and kept its quota. The next run took the slot and waited for that quota.

**Fix.** Every run takes its quota before its slot: one that must wait for quota frees its slot, through the function that a long download uses. It costs that run its position in the queue for slots.

**Tests.** The script, and `runs_that_share_slots_and_input_quota_all_finish`.
