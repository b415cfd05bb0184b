# `--wait` never heard from a distant planner

**Found by.** An independent model-run check of the scheduler.

**Symptom.** At a round trip of 250 ms, `publish --wait` did not end for an unbuildable package.

**Cause.** Each request to the planner was cancelled at the log's next poll, after 200 ms.

**Fix.** One request stays in flight across the polls of the log, and no poll waits longer for it than before.

**Tests.** The script.
