# Colluders' subscriptions disable `why` and `export`

**Found** by an independent model-run test. After 9,200 subscriptions of 63 kB, every detailed bundle was refused as too large.

**Cause.** Each detailed assembly read every subscription.

**Fix.** The index leads to each operator's latest subscription. See [message sizes](../../message-sizes.md), also for the cost.

**Test.** tests/system/mirror/colluders_subscriptions_disable_why_and_export.py, and in CI `assembly_reads_no_unrelated_revocation_and_no_replaced_subscription`.
