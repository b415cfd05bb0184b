# log/moved_peers_block_recovery

Found by an independent model-run test of the log. A recovering replica dialed the founding URLs of moved peers.

**Cause.** The charter of a rebuilt index overrode the Raft log's membership.

**Fix.** A charter that is behind the last membership entry is ignored. While the sources disagree about a URL, each
failure switches to the other.

**Cost:** none.

**Test:** tests/system/log/moved_peers_block_recovery.py, which CI requires.
