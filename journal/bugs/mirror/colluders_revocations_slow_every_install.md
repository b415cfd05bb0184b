# Colluders' revocations slow every install

**Found** by an independent model-run test. After 390,000 revocations, a bundle cost a mirror 0.35 s of CPU instead of 0.01 s.

**Cause.** Each assembly read every revocation.

**Fix.** The mirror's index lists a revocation under its key. See [message sizes](../../message-sizes.md), also for the cost.

**Test.** tests/system/mirror/colluders_revocations_slow_every_install.py, and in CI `assembly_reads_no_unrelated_revocation_and_no_replaced_subscription`.
