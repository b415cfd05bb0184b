# log/lost_epoch_counter_revives_old_epoch

Found by an independent model-run check of the log. After `curator.key.last-epoch` was lost, an abandoned epoch replaced a later one with 20 acknowledged yanks.

**Cause.** A missing counter read as no earlier epoch.

**Fix.** Without a current counter the number is at least the Unix time. See [log epochs](../../log-epochs.md).

**Cost:** the counter gains a field, which a58d3112 refuses to read.

**Test:** `tests/system/log/lost_epoch_counter_revives_old_epoch.py`, and `a_later_epoch_has_a_higher_number_whichever_counter_is_lost_or_restored`.
