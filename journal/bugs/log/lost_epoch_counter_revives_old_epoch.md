# log/lost_epoch_counter_revives_old_epoch

Found by an independent model-run check of the log. After `curator.key.last-epoch` was lost, an abandoned epoch replaced a later one with 20 acknowledged yanks.

**Cause.** A missing counter read as no earlier epoch.

**Fix.** The number is at least the Unix time. See [log epochs](../../log-epochs.md).

**Cost:** large epoch numbers.

**Test:** `tests/system/log/lost_epoch_counter_revives_old_epoch.py`, and `a_later_epoch_has_a_higher_number_if_the_counter_or_the_clock_is_right`.
