# `share` never retried an output

**Found by.** An independent model-run test of the client.

**Symptom.** An output that met a full disk was not shared until a restart.

**Cause.** A failed tree was skipped for as long as the store had it.

**Fix.** Failed trees are retried after 20 times the duration of the last attempt.

**Cost.** While a failure lasts, retries take up to 5% of the time.

**Test.** The script, which CI requires.
