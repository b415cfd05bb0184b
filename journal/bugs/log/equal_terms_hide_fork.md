# log/equal_terms_hide_fork

Found by reasoning during the fix of [log/restored_single_founder_forks](restored_single_founder_forks.md), and reproduced on real
processes. Redeployed founders restarted at their first contact with the later replicas, and appended the end of the first log to their own.

**Cause.** Recovery took equal positions for equal entries. A second founding repeats the terms and usually the leader.

**Fix.** Such a fork lacks the entry that added the other side, so the two memberships differ. In that case a recovering replica reads the
common entries from its source and compares them. At a difference it waits and names the fork, as it does for different terms.

**Considered.** A random first term covers no restored backup. A hash chain in the entries changes the format of every segment.

**Cost.** A replica that was down during a membership change reads the whole log from a peer once, as one with an empty disk does.

**Test:** the script, and crates/hearth-consensus/tests/fork_model.rs.
