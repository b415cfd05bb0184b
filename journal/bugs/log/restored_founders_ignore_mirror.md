# log/restored_founders_ignore_mirror

Found by a model-run review of the proof for `replaced_machines_found_second_log`. Founders that were restored to before the growth of their log served a second log, although a mirror knew the later replicas.

**Cause.** A resumption asked only replicas.

**Fix.** In epoch 0 it also takes the mirrors' amendments. See [log epochs](../../log-epochs.md).

**Cost:** a silent mirror delays a start without a leader by 2 s.

**Test:** `tests/system/log/restored_founders_ignore_mirror.py`.
