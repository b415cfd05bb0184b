# A project ran nothing after its rollback

**Found by.** An independent model-run check of the fix that caused it.

**Symptom.** After `rollback --project`, `run --project` exited 2.

**Cause.** The [comparison with the lock file](projects_at_one_path_share_profile.md) took the user's own change for another checkout's.

**Fix.** A command that changes a matching profile by hand first records the hash of the lock file. That file is then exempt until the next `sync` of any checkout.

**Test.** The script of this name.
