# Forged polls that named a delegated key had no limit

**Found by** a model-run reading of the scheduler.

**Symptom.** By reading: each cost a signature check, and was answered at once.

**Cause.** Only undelegated keys and verified polls were counted.

**Fix and cost.** An address gets 500 failed checks per second. Past that, only its connections whose last poll was valid are served, so a forger behind the same address or proxy cannot stop connected builders. It can delay their new connections.

**Tests.** `forged_polls_share_a_rate_that_affects_no_verified_connection_and_no_other_address`
