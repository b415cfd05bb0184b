# `status --wait` overran its timeout before the first poll

**Found by.** An independent model-run test of the core.

**Symptom.** With the log paused, `status --wait --timeout 2` exited after 16 s.

**Cause.** The request that selects the release preceded the timeout.

**Fix.** It has the same limit as the polls, at no cost.

**Test.** The script.
