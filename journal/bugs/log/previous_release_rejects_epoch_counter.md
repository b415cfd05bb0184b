# log/previous_release_rejects_epoch_counter

Found by an independent model-run check of the storage fixes. After a rollback, a58d3112 could not accept a loss.

**Cause.** The counter had gained a third word, its inode.

**Fix.** The counter has its earlier format. See [log epochs](../../log-epochs.md#numbers-without-a-counter).

**Cost:** none.

**Test:** `tests/system/log/previous_release_rejects_epoch_counter.py`, and `a_later_epoch_has_a_higher_number_if_the_counter_or_the_clock_is_right`.
