# A policy change left an escalated action without a job

**Found by** an independent model-run test of the scheduler.

**Symptom.** After `min_operators` rose during the serial level, the package stayed `building` beside idle builders.

**Cause.** The action returned to the base level, and a level that ended opened only the serial one.

**Fix and cost.** A level that ends opens the level that the log names. It has no cost.

**Tests.** `a_stricter_policy_during_the_serial_level_reopens_the_base_level`
