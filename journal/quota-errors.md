# Runs that exceed a disk quota

`max_disk_bytes` limits a run's inputs and root layers, but an offer states only the limit of a build's files. Two machines with equal offers
can differ in both, through `slot_count` or `serve_cache`. The planner had two kinds of error, and each was tried for the refusal.

| Option | Result |
|---|---|
| An exceeded limit, which excludes every offer that is not larger | A package was `unbuildable` beside machines on which it fits ([inputs](bugs/builder/oversized_inputs_do_not_move.md), [root layers](bugs/builder/oversized_root_layers_do_not_move.md)). |
| A host error, which excludes nothing | Nine errors demoted the action, so [a release took over 90 s instead of 5 s](bugs/builder/oversized_inputs_wait_behind_rebuild.md). |
| The quotas in the offer (not built) | It changes the poll, which older schedulers must read. The size of a root is also unknown until it is built. |
| **A quota error, which excludes one machine** | Chosen. |

A quota error is a host error with a fixed prefix, so no format changes, and an older scheduler still moves the run. The planner excludes the
machine for that job as long as it would remember an exceeded limit: for an hour, or until a machine of its operator joins or changes its offer.
The dispatcher reads the same poll and prefers the operator's other machines. The error raises that operator's cost for the job, so many keys
cannot hold a job, but it counts toward no demotion.

The first version kept the operator's backoff. With three small machines of four at each operator, every operator was in its backoff at once,
and the package showed as `unbuildable` meanwhile. Now only a machine's repeated error has a backoff.

It also missed a restart with a larger quota and the same offer, which takes less than the 2.5 s after which a machine is offline
(`builder/raised_quota_builds_package`). So a machine with a quota error counts as new if a poll without runs follows a closed connection.

**Cost.** A package that fits nowhere is tried on every machine, and not on about five, before it is `unbuildable`, and again each hour.
A refusal of inputs downloads nothing, unless only their disk blocks exceed the quota. After 5 s it [also counts as a host error](bugs/builder/oversized_root_is_built_on_every_machine.md).
For root layers, whose refusal follows their build, the quota error was [undone](bugs/builder/large_root_misses_large_machines.md).
