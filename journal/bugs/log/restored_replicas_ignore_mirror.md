# log/restored_replicas_ignore_mirror

Found by a model-run review of the proof for `replaced_machines_found_second_log`. Replicas that were all restored from copies served a second log, although a mirror held later entries.

**Cause.** A resumption compared only the mirrors' amendments, and only in epoch 0.

**Fix.** A checkpoint names its epoch and its Raft position, and a resumption waits if the recovered log lacks a mirror's. See [log epochs](../../log-epochs.md#the-mirrors-as-witnesses).

**Cost:** one more line in each checkpoint, and a silent mirror delays a start without a leader by 2 s in every epoch.

**Test:** `tests/system/log/restored_replicas_ignore_mirror.py`, and for the restarts that must not wait `tests/system/log/abandoned_mirror_allows_restart.py`.
