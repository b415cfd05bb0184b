# log/slow_uplink_never_commits

Found by an independent model-run test of the log. At 8 Mbit/s a large publication was sent again without end.

**Cause.** The timeout of a request was fixed by its size.

**Fix.** At the timeout the sender asks the receiver how many bytes have arrived, and waits while they grow. The script
then published in 16 s and sent 15 MiB.

**Cost:** a hung large request to a live peer takes one more timeout.

**Test:** `a_command_commits_although_its_transfer_outlasts_the_timeout` in crates/hearth-consensus/tests/group.rs.
