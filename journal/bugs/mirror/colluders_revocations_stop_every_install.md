# Colluders' revocations stop every install

**Found** by an independent model-run test. After 260,000 revocations with 2 kB between them, every bundle was refused as too large.

**Cause.** Each assembly read every revocation, and the gaps between them counted against its limit.

**Fix.** The mirror's index lists a revocation under its key, and gaps have a budget of their own. See [message sizes](../../message-sizes.md), also for the cost.

**Test.** tests/system/mirror/colluders_revocations_stop_every_install.py, and in CI `assembly_reads_no_unrelated_revocation_and_no_replaced_subscription`.
