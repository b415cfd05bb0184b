# `status --wait` could take twice its timeout

Found by an independent model-run test of the client.

**Symptom.** With the log paused for the first 9 s, `status --wait --timeout 10` exited after 19 s.

**Cause.** The selection of the release and the wait each started the timeout.

**Fix.** The wait gets the remaining time. Its polls still get at least 5 s, as with `--timeout 0`.

**Test.** The script `publisher/status_wait_restarts_timeout`.
