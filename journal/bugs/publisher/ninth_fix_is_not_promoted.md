# A ninth fix was not promoted

Found by a model-written script for the limit on fallbacks. After eight fixes without a finished rebuild, `promote` refused the next one.

**Cause.** A release kept its 8 newest bases. The oldest was the only complete one, and the one that the target had.

**Fix.** It keeps the oldest and the 7 newest, as for fallbacks.

**Test.** tests/system/publisher/ninth_fix_is_not_promoted.sh, and `limit_keeps_the_oldest_release`.
