# Unanimous seeds

With five replicas, every draw divided its half of the risk by 12.5, although a leader almost never has a reason to pick among majorities, and only 4 of
40,000 derivations need a second draw. A factor of ten costs about one vote of nine.

| Option | Result |
|---|---|
| A preferred group of four | Unsound: after a replacement, two histories each have a preferred seed (1.88 times the bound, enumerated). |
| One order for each derivation | Rejected by argument: a change of the roster tests a public seed again. |
| Unanimous 0.5, majorities 0.4, second draws 0.1 | Leaves nothing for later sets of replicas. With the founders' shares for a later set, `replica_sets.rs` exceeds the bound. |
| All three times 4/5 | Sound. Divisors 1.25, 15.6 and 62.5. |
| **Unanimous 0.5, majorities 0.25, second draws 0.05** | Chosen. Divisors 1, 20 and 100. It moves 0.1 vote from the usual case to the rare ones. Clients that know no divisor require 0.5, so more is impossible. |

## One seed for each entry

A seed states its divisor, and the order hashes the whole seed. A divisor for each action would give a client that reads the `Seed` entry another order than one that
reads the binding. So an entry with any second draw has the second draw's divisor, and the scheduler keeps two queues. A scheduler that mixes them only wastes votes.

## The wait

| Option | Result |
|---|---|
| A fixed timeout for every batch | A paused replica adds it to each dependency level. |
| Wait only for replicas that gave shares last time | A follower that is a few milliseconds behind has applied the majority's seed and refuses the request, so it would never be awaited again. |
| **Wait only for replicas that responded in time, with shares or an error** | Chosen. A refused connection costs no wait, and a paused or slow replica costs one grace period. |

The grace period follows the majority's own time, so distant sites still give unanimous seeds, and the wait at most doubles one of a seed's three round trips, or adds 50 ms.

## What an outage costs

A site's outage now also takes its replica's share, so the draws during it need one more vote than the others. On 90 operators, a 45 s outage of a third of the fleet delays a simulated
rebuild by 6.0 to 30.001 s over eight runs, against a limit of 30 s, which is an expected failure. Against a rebuild that loses only the replica, the delay is 9 to 20 s. Giving the
remaining four replicas a preferred seed would remove that cost, and is the unsound first option above.
