# A removed mirror that was silent for an hour was given up

**Found** by reading the code. `/health` became 200, and retiring that mirror then lost its last copies.

**Cause.** The timeout was the only way for a new table to learn that a removed mirror had been retired.

**Fix.** The timeout is gone. A mirror stores the list for which it completed a handover, and serves that at `/v1/handover`. A new table relies on it for the blobs that both hold. No variant is abandoned during a wait.

**Cost.** If a removed mirror is dead and a blob has no other source, `/health` fails until the operator maps its URL in `url_overrides`.

**Test.** `a_handover_has_no_timeout` and `a_new_table_does_not_wait_for_a_mirror_that_has_completed_its_handover`.
