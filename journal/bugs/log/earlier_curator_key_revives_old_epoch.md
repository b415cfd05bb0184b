# log/earlier_curator_key_revives_old_epoch

Found by an independent model-run check of the storage fixes. A backup from before a curator's rotation started epoch 1, which an abandoned epoch replaced, with 20 acknowledged yanks.

**Cause.** A history without a change of curators counted as proof that no other key had signed an epoch.

**Fix.** Every number is at least the Unix time. See [log epochs](../../log-epochs.md#numbers-without-a-counter).

**Cost:** the first epoch is no longer number 1.

**Test:** `tests/system/log/earlier_curator_key_revives_old_epoch.py`, and `a_later_epoch_has_a_higher_number_if_the_counter_or_the_clock_is_right`.
