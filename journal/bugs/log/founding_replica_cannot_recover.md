# log/founding_replica_cannot_recover

Found by an independent model-run test of the operator's tools. A founder with an empty disk addressed its peers by
retired keys for ever.

The cause, the fix and the test are those of [log/last_founder_cannot_recover](last_founder_cannot_recover.md).
