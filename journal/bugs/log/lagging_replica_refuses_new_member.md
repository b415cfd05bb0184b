# log/lagging_replica_refuses_new_member

Found by an independent model-run test of the operator's tools. A replica that missed a replacement refused the new
member, so no leader was elected.

The cause, the fix and the test are those of
[log/missed_replacement_blocks_election](missed_replacement_blocks_election.md).

**A race in the script.** It first replaced one replica of three while another was cut off, and its set-up failed in 1 of 5
runs: the leader [refuses that](removal_without_live_majority_stops_log.md) once it notices the cut. The refusal
is right. Only one of the new three is a live voter, so if the new replica never starts, nobody can sign a checkpoint.
The script reaches the same three voters from five founders, by two amendments that each leave a live majority.
