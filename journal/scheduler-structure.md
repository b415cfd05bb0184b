# Planner, dispatchers and failover

**Problem.** Choosing operators needs one view of every queue, but 25,000 builders should not poll one node, and losing
a node must not restart builds.

## Who decides what

| Option | Why not |
|---|---|
| Every node plans its own operators | Skipping trades one operator against others, on any shard. |
| The planner assigns machines | Every start would wait for the planner, and stop during a failover. |
| Planner state in the log or in Raft | Ten or more writes for each action, for state that builders can report. |
| **The planner queues runs for operators; dispatchers pick machines** | Chosen. |

Queues hold 2.5 runs for each slot: enough to cover a failover, short enough that choices use fresh estimates. An
earlier policy with 0.4 took 428 s on `deep`, against 377 s with 2.5.

One node and three give the same simulated p99 (365 s and 367 s on seed 11). More nodes spread polls and signature
checks, and provide the standby.

## Failover

A poll states the builder's whole state, and a dispatcher's snapshot states its own, so adoption is the only recovery
mechanism. There is no election protocol: two planners only repeat runs. A standby keeps the ledger and a copy of the
estimates, and builds a planner from them.

Simulated on `deep`, seed 11 (367 s undisturbed, about 3 s of noise): a crash of the planner's node gave 372 s, a
partition 379 s, and the loss of the log's leader 367 s. The partition misses the 5 s target, because a third of the
builders wait for their poll to time out. The poll wait was cut from 10 s to 3 s for that reason.

## Bugs that fault runs found

- Reports of different nodes cross. An outdated snapshot replaced a machine's entry, and the planner lost 109 machines
  for good. It now asks every node about a machine that it drops, and a queued run has a timeout.
- Leases were a multiple of durations that included an outage. They now use the lower median.
- A `Schedule` entry landed two releases after its own, and the next planner did not load that release.
- Actions on a lost guess have no body in the log. Storing bodies would have needed a new entry type. Trying every
  combination of vouched outputs is exponential in the dependencies, since colluders add one to a quarter of all actions.
  The search in `planner/orphans.rs` follows only replacements that lead to a scheduled action.
