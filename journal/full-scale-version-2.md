# Format version 2 at full scale

The simulator charges nothing for planning or for traffic between schedulers. The first real runs of `deep` and `uniform`
at scale 1, with `--unlimited-links --size-factor 0.001`, never finished their setup.

| Symptom | Cause | Change |
|---|---|---|
| The planner's machine sent 8.8 GB in two minutes, and its sessions timed out | Every order and assignment carried its whole closure, 443 nodes on average | A session sends each node once, and poll responses are compressed |
| Status requests waited over 5 s, and all machines left the planner | One flush created thousands of tasks | [Bounded flushes](planner.md#long-flushes) |

Each timeout clears the queues, and refilling them repeats the work that caused it. Both changes remove a trigger, and not
that feedback.

A table for each builder would save more than compression does. It was not built, because it needs about 100 kB for each
machine on its scheduler, by estimate, and a protocol that survives lost responses. [It was built later](run-cost.md).

On eight machines, three mirrors served 20,000 inputs a second each and saturated their tunnels. So the measured run has
eight mirrors and 28 machines.

## Elections on slow disks

`hearth-bench faults` twice found no leader 30 s after healing, on a machine whose disk took 1 to 2 s for a vote. With
every fsync delayed by 700 ms, five replicas needed 80 s for the next acknowledgement in one run, and another run was stopped
after 200 s. A longer fixed timeout would slow every failover. With a backoff after each failed election, they needed four elections.
