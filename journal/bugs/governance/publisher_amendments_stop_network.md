# A side channel's publisher could stop every command

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** 520 amendments of 64 KiB made `/v1/state` exceed the 32 MiB that commands read, for good.

**Cause.** Amendments had no quota, although one publisher key can be a quorum, and every bundle holds all of them.

**Fix.** The leader refuses a channel's amendment that changes nothing or leaves over 32 keys, which bounds it to about
4 KiB. A channel gets 16 at once and one a day, so at most about 1.5 MB a year. Only the first amendment of one charter
is charged, because copies that arrive together all pass screening and would empty the bucket. A lifetime budget was
rejected: a thief could spend it and block the rotation of the stolen key.

**Cost.** A channel with more than 32 keys must drop some in its next amendment. Buckets are per process, so each
restart of a replica that then leads grants another 16. The growth is limited in rate, not in total.

**Test.** `crates/hearth-log/tests/replica/amendments.rs`: `the_amendments_of_a_channel_are_bounded_in_size_and_rate`.
