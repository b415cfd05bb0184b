# log/founder_of_grown_log_forks

Found by an independent model-run test of the log. The wiped sole founder of a log of five elected itself.

**Cause.** It was every voter of the genesis membership, and inferred founding.

**Fix.** The founding marker; the peers then offer it the amendments, and it recovers. `network create` refuses fewer
than three replicas. The sole founder of an existing log that is restored from a backup older than the growth still
forks: that disk is the same as one of a log that never grew.

**Cost:** no networks of one or two replicas.

**Test:** `a_sole_founder_with_an_empty_disk_does_not_found_again` in crates/hearth-consensus/tests/group.rs.
