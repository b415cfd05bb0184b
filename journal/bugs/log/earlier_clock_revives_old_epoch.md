# log/earlier_clock_revives_old_epoch

Found by a model-run reading of the epochs. A loss that was accepted without the curator's counter, on a clock an hour behind, got a lower number than the abandoned epoch, which then replaced it.

**Cause.** Only the clock ordered the two epochs.

**Fix.** The number also exceeds the mirrors', and a replica that has signed both epochs keeps its log and exits. See [log epochs](../../log-epochs.md#a-clock-that-is-behind).

**Cost:** a replica that is restored from two or more epochs back may need an empty directory.

**Test:** `tests/system/log/earlier_clock_revives_old_epoch.py` and `tests/system/log/earlier_clock_ignores_mirrors_epoch.py`.
