# The hint for `declare-lost` omitted a learner

**Found by.** An independent model-run test of the log.

**Symptom.** The suggested command exited 0, and the log stayed down until a second one.

**Cause.** Since 5ac1904 learners must answer too, but only the missing voters were named.

**Fix.** Both are named at once.

**Cost.** None.

**Test.** The script.
