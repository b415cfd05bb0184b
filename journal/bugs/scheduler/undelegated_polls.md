# Polls by keys that nobody delegated had no limit

**Found by** an independent model-run test of the scheduler.

**Symptom.** By reading: each cost a signature check and a command on the driver thread.

**Cause.** Only the driver thread knew the delegated keys.

**Fix and cost.** The limiter knows them too, and refuses the others past 500 per second and address, before verification. Builders at that address are not affected. Forged polls that name a delegated key still cost a signature check each.

**Tests.** `undelegated_keys_share_a_rate_that_affects_no_builder_and_no_other_address`
