# tools2/lagging_replica_refuses_new_member

Found by an independent model-run test of the operator's tools. A replica that missed a replacement refused the new
member, so no leader was elected.

The cause, the fix and the test are those of
[core2/missed_replacement_blocks_election](core2-missed_replacement_blocks_election.md).
