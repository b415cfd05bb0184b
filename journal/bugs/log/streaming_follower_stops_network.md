# A streaming follower stops the network

Found by an independent model-run test of the core. One follower answered with 30 MB of zeros at 40 kB/s, and every scheduler and
mirror waited for it.

**Cause.** Bytes that arrived at 25 kB/s postponed both the hedged request and the timeout, although they prove nothing until they decode.

**Fix.** The invariant is that no behavior of one replica keeps a client from asking the others.

- One body postpones the next attempt by at most 4 s, and several by 30 s. The minimum rate applies to their sum, so a slow link
  that two copies share does not time out. A body that began before the call's deadline may finish while the others are retried.
- Valid answers can hold a client too: one leaf per page, checkpoints that grow by one leaf, a progress report that never ends.
  So the preferred reader changes after 5 s, and after each page that ends before the log does.
- `wait_until_applied` asks a second replica for the size after half its timeout. A poll delay above 1 s needs two replicas in turn.
  A response of `/v1/subtrees` without a requested object is a failed attempt.

Rejected: no postponement at all would share a slow link among five copies, and a hard deadline would never fetch a 4 MiB page over one.

**Cost.** A response that takes over 4 s is downloaded twice, and once more for each further 30 s. A reader no longer stays with a near replica.

**Test.** `a_replica_that_streams_without_end_is_overtaken_and_then_skipped` in crates/hearth-log/tests/replica/client.rs, and the script.
The cases of the last two items were found by reading.
