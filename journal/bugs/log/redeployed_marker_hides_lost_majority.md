# log/redeployed_marker_hides_lost_majority

Found by an independent model-run test of the log. Three lost replicas of five were set up again from the
directories of `network create`, and the log resumed without an acknowledged yank.

**Cause.** The founding marker made each empty disk intact.

**Fix.** Once any report holds an entry, a replica with no vote and no entry counts as a lost disk.

**Cost.** A founder that missed the first election counts as lost too, until it has recovered.

**Test:** `a_founding_marker_hides_no_lost_disk_once_the_log_has_entries` in crates/hearth-consensus/src/recovery_rule.rs.
