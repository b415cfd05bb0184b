# log/replaced_voter_keeps_leadership

Two stops of the log had one cause.

| Found by | The leader | It could verify |
|---|---|---|
| log/missed_replacement_blocks_election, continued past an accepted replacement | was being replaced, and had won the election after two founders failed. No client knows its URL | two running followers of five voters |
| Seed 1168 of the simulation | could not be dialed by any follower, so none had a read index | two of the four running followers |

The first was listed as "no leader is elected". That was wrong: the script did not ask the replaced replica.

**Cause.** A leader that cannot serve gave up the leadership only if it saw a running majority without itself. That asks too much twice: it still
votes after the handover, and its own broken links say nothing about those between the others.

| Option | Result |
|---|---|
| Count the leader in that majority | It fixes the first. With only two live followers that cannot dial it, no successor can win, and appends stop for 10 s of every 15 |
| Remove the replaced voter without waiting | It allows the fork that this wait prevents (journal/log-epochs.md) |
| Ask each voter whether it can lead | Chosen. The voter probes the others itself, which is the condition for winning and serving |

**Fix.** The leader hands over once one voter answers `CheckCandidacy`: it has no service failure, no slow disk, and a majority answers it.
That replaces the inference from recent read requests.

**Cost.** One more peer request. A follower of a318260f refuses it. At first such followers then kept the leader in its role during a rolling upgrade,
as an independent model-run test found. After a refusal, a running majority without the leader now suffices, as before.

**Tests:** the script, log/undialable_leader_with_bare_majority, upgrade/upgraded_leader_keeps_role, and seed 1168 in tests/interop/simulation.sh.
