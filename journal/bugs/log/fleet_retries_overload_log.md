# The fleet's retries overloaded the log

**Found** in the setup of [`large` at full size](../../large-rollout.md), with 10,000 builders and 5,700 runs a second. The log went through 17 elections in 13 minutes without a fault.
Each replica accepted up to 8,100 connections a second, and the planner changed 14 times, mostly because it could not follow the log.

**Cause.** A leader that took over 500 ms made every builder multiply its traffic, which kept the leader slow. By reading, one slow append caused:

| After | Added load |
|---|---|
| 500 ms | a request to a follower every 250 ms, and a probe on a second connection to the leader |
| 500 ms, and then every 2 s | new connections to every replica, scheduler and mirror, because the stall discarded all pools |
| 1 s, and then every 3 s | a refresh of the charter: five attestations, retried after 50 ms, and then a request to every node |
| a leader's loss | about 20 rounds of five requests in 3 s |

The second connections took the leader past its 11,250 persistent ones, which a limit of 20,000 descriptors allows. Each further request then needed a connection.

**Fix.** A builder's `LogClient` is paced. It waits half of a call's age between attempts, probes after 3 s, refreshes the charter after 8 to 12 s, and discards no pool.
For every client, the interval between two stalls that discard pools doubles up to 32 s. Commands and the few nodes retry as before.

**Cost.** A builder finds a new leader up to half of the outage later, and moved replicas about 10 s later. After a lost NAT table during congestion, its requests wait for their timeouts.

**Not taken.** A delay that the replica names would cost small networks nothing, but one dishonest replica could then hold every builder.

**Tests:** `a_paced_client_adds_few_requests_to_a_slow_or_leaderless_log` in crates/hearth-log/tests/replica/client.rs, and `lasting_congestion_discards_few_pools_and_is_then_forgotten`
in crates/hearth-io/src/pools.rs. The changes were measured only together, and the setup was not repeated with them.
