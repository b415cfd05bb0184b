# A recovery copied the summary of a peer that had not listened yet

Found by an independent model-run test of the log.

**Symptom.** As in [core18](summary_reaches_one_founder.md), but the only founder that the new replica could reach started last. The others resumed a second log.

**Cause.** A replica answered the request for its summary before its own 3 s of listening had ended.

**Fix.** It delays that answer until then.

**Cost.** A recovery without a leader ends no sooner than 3 s after the last replica started.

**Test.** The script `log/summary_receiver_starts_last`.
