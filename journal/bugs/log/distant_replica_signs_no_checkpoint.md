# `min_replicas = 4` failed while two replicas were distant

**Found by.** A model-run reading of the code. The script then reproduced it.

**Symptom.** With two of five replicas 200 ms away and a growing log, 4 of 4 installs exited 4 after 10 s.

**Cause.** A checkpoint is published 3 ms after a majority has signed it, and a mirror reads each size once.

**Fix.** When a replica that still signs has missed every checkpoint for 3 s, one checkpoint waits up to 1 s for it, and
stays the latest for 0.4 s. Waiting at every checkpoint would slow all clients more, and adding signatures after the
publication reaches no mirror.

**Cost.** During such a rollout, checkpoints pause for about two round trips plus 0.4 s after every 3 s. Appends do not.
A replica that needs over 1 s to sign counts as unavailable.

**Test.** The script, and `only_a_replica_that_always_signs_late_is_awaited_once_per_interval`.
