# log/restored_minority_forks_grown_log

Found by an independent model-run test of the operator's tools. After a growth from three to five without founder 3, two
restored disks and that founder served a second log.

The cause, the fix and the test are those of
[log/two_restored_founders_fork_grown_log](two_restored_founders_fork_grown_log.md).
