# log/abandoned_mirror_replaces_acknowledged_tail

Found by an independent model-run check of the log. A second accepted loss took a mirror's abandoned history over an acknowledged yank.

**Cause.** The histories were compared only up to the saved committed position.

**Fix.** After epoch 0 a mirror must agree with the whole Raft log. The script missed the bug whenever the index had just been saved with the yank, so it now removes the index. See [log epochs](../../log-epochs.md).

**Cost:** a deposed leader's tail also fails the command.

**Test:** `tests/system/log/abandoned_mirror_replaces_acknowledged_tail.py`, and `a_mirror_that_is_down_or_holds_an_abandoned_history_must_be_named`.
