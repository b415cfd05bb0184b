# The test of distant replicas could not elect a near leader

Found by CI.
`log/distant_replica_signs_no_checkpoint` ended with a set-up error.

**Cause.** The set-up restarted the leader until a near replica led, at most 17 times. The two distant replicas won every election in turn. Their own requests pass no delay.

**Fix.** Both are down until a near replica leads. The latency, the workload and the assertion are unchanged.

**Test.** The script passed 24 of 24 runs, eight at a time.
