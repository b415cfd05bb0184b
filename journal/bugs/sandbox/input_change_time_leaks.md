# A build saw when its inputs were cached

Found by an independent model-run test of the sandbox. With a recent epoch, a pax archive differed between a warm and a cold cache.

**Cause.** Times of unchanged files were only clamped to the epoch.

**Fix.** In version 3 every time of an unchanged file is 1980-01-02 for an input, and otherwise the epoch. That covers the host's devices.

**Cost.** None.

**Tests.** `recent_epoch_shows_no_time_of_the_host`, and the script `sandbox/input_change_time_leaks` in tests/system.
