# The yank of an absent package blocked a promotion

**Found by.** An independent model-run check of [the hidden regressions](../../replacement-resolution.md), which caused it.

**Symptom.** While a fix was promoted, a package that the target had yanked and removed counted as a regression, so the finished rebuild was refused.

**Cause.** `list_added_yanks` reported each yanked package of the source that was not yanked in the target, also if the target lacked it.

**Fix.** It reports only those of which the target has a build without a yank.

**Test.** The script.
