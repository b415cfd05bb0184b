# log/restore_prefers_tail_of_deposed_leader

Found by an independent model-run check of the log. `restore` took a deposed leader's longer tail, and lost an acknowledged yank.

**Cause.** Tails were ordered by length, not by term.

**Fix.** The last position decides. See [backups and stores](../../log-backups-and-stores.md).

**Cost:** competing tails are read.

**Test:** `tests/system/log/restore_prefers_tail_of_deposed_leader.py`, and `a_restore_keeps_every_committed_entry_of_any_set_of_crash_backups`.
