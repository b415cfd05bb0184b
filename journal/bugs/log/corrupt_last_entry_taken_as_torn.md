# log/corrupt_last_entry_taken_as_torn

Found by an independent model-run test of the log. A flipped bit in the last entry let the log resume without an
acknowledged yank.

**Cause.** Only a later frame proved that an entry had been durable.

**Fix.** `raft/committed` is synced and never exceeds the durable entries, and a log that ends before it is damaged. A
last batch that was written within 3 s of a crash still has no proof.

**Cost:** two fsyncs every 3 s on a busy log.

**Test:** `a_corrupt_or_missing_last_entry_is_damage_once_committed` in crates/hearth-consensus/tests/group.rs.
