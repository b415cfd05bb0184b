# A handover that awaited a dead mirror hid lost outputs

**Found** by a model-run review of the code. It was not seen on a running network.

**Cause.** The scheduler shows no output as `lost` while a holder waits, and the wait has no timeout.

**Fix.** After five minutes of silence the mirror no longer reports its wait to the scheduler. See [the decision](../../mirror-deletions.md).

**Cost.** An output on a removed mirror that is silent for longer shows as `lost` until that mirror answers.

**Test.** `a_handover_has_no_timeout`.
