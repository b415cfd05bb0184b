# log/redeployed_founders_fork_grown_log

Found by an independent model-run test of the log. Three wiped founders with copies of their markers started an empty log,
although replicas 4 and 5 were up.

**Cause, fix and cost** are those of [log/restored_single_founder_forks](restored_single_founder_forks.md). So is the proof for the
remainder, with a first founding as the first run. The founders now learn of replicas 4 and 5, count as a lost majority, and wait for an operator.

**Test:** the script, tests/system/log/refounded_log_outlasts_contact.py, and
`a_restored_founder_recovers_from_a_later_member_or_stops` in crates/hearth-log/tests/replica/recovery.rs.
