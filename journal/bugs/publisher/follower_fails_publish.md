# One lying follower failed publications

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** `publish` exited 3 with "the log does not hold object".
- **Cause.** It believed one replica's answer to `/v1/has-objects`.
- **Fix.** After that refusal it lists the missing objects again, up to three times. Reads then go to the leader that refused.
- **Test.** The script (required in CI).
