# log/two_restored_founders_fork_grown_log

Found by an independent model-run test of the core. After a growth from three to five without founder 3, two restored
disks and that founder served a second log.

**Cause.** All three voters of the first membership lacked the entry that ended it, so they satisfied the rule of all
replicas.

**Fix.** Voters are added one at a time. A step that tolerates one more lost disk waits until more members of each
earlier set hold its successor than may be lost, and the leader refuses the amendment while such a member is down. A
first attempt looked only for joint entries, which openraft omits here. A removed replica that is started again is not
covered.

**Cost:** a log of three cannot grow to five while one of the three is down.

**Test:** `a_group_of_three_gets_a_fifth_voter_only_once_every_founder_knows_the_fourth` in
crates/hearth-consensus/tests/group.rs.
