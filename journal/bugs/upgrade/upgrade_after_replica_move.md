# upgrade/upgrade_after_replica_move

Found by an independent model-run test of the operator's tools. A recovering replica dialed the founding URLs of moved
peers.

The cause, the fix and the test are those of [log/moved_peers_block_recovery](../log/moved_peers_block_recovery.md).
