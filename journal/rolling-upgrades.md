# Upgrading without stopping the log

A leader appended its latest `Rules` leaf with its first command, so the first upgraded leader stopped every older node. All replicas had to stop together, and nothing could be rolled back.

## Who decides that new rules start

The rejections are by argument.

| Option | Result |
|---|---|
| Curators sign the activation | One more step that can be forgotten, and it does not know which binaries run. |
| Each node logs its version | Mirrors have no key. A logged version also outlives a rollback. |
| **The leader asks every listed node, and uses only the answers of one round** | Chosen. It adds no format and no stored state. A node that is down prevents the start. |

The answers are not signed. A false one can only start the rules early, and an older node then stops. So does one that is rolled back between its answer and the commit.
This release cannot show that, because it implements no version above 4, the lowest that it appends under. With mocks that reported version 5 in place of the scheduler and the mirror,
a new leader sent no request for `/v1/version` in 20 s, and the rules stayed at 4. The risk returns with the first release that has version 5.

A builder reports its version in a header, because schedulers must still decode the signed polls of c4c34014.

## A stopping leader

openraft's own transfer makes the successor campaign without a pre-vote. The voters refuse that, because a candidate learns their fences in the pre-vote. So the leader stops its appends, ends each voter's
lease, and then asks the most advanced voter for an ordinary campaign. No rule of the election changes.

## What the benchmark found

- A stopped planner paused appends for 1.6 to 2.4 s, because its peers waited 1.5 s for its heartbeat. It now declares itself ineligible, and stops once it follows a successor.
- A mirror with unknown rules did not stop. It reported a disk error and retried for ever. Its evidence follower reads unattested pages, so it stops only after a majority has attested that leaf.
- By reading: a follower decoded a whole page first, so a leaf of a new kind would have hidden the `Rules` leaf before it.
- With both handovers, one of two runs at a load average near 300 still had pauses of 3.0 s (a follower's restart) and 4.2 s (a mirror's). Their cause was not established.

## Pauses with release builds

`benchmarks/rolling_upgrade.py` with its default options on a tmpfs, three concurrent runs for each signal, on a shared 32-core machine at a load of 190 to 410.
The target for an upgrade, which uses SIGTERM, is 2 s.

| The longest pause in each run, in seconds | SIGTERM | SIGKILL (`--kill`) |
|---|---|---|
| A restart of the log's leader | 0.18, 0.22, 0.16 | 1.44, 1.43, 1.62 |
| A restart of a scheduler | 0.79, 0.78, 0.83 | 1.80, 2.35, 1.97 |
| Any step | 0.79, 0.78, 0.83 | 1.80, 2.35, 1.97 |

With SIGTERM, no other step paused appends for more than 0.28 s, so the 3.0 and 4.2 s of the debug builds did not recur. While a scheduler restarts, the log is up and has nothing to append.
