# A machine on another dispatcher was never used

**Found by** an independent model-run test of the scheduler.

**Symptom.** An operator's only large machine could not reach its home node, and stayed idle while a package needed it.

**Cause.** A pool held only the machines of the node with the most slots.

**Fix and cost.** A pool holds all machines, and each ticket goes to the least loaded node with a capable one. While a pool is split, each ticket costs a scan of its machines.

**Tests.** `the_only_capable_machine_gets_the_run_on_any_node`, `machines_on_different_nodes_share_the_runs_of_their_operator`
