# Builders that received no response kept a planner in its role

**Found by.** Seed 2026 of the simulation, which still failed after [the handover without a quorum](planner_with_one_builder_keeps_role.md).

**Symptom.** With the schedulers cut from each other, a release stayed pending. On real processes, a planner that served one of seven builders counted five online machines, and stayed healthy.

**Cause.** The other builders' polls arrived, and the responses were lost. Each poll made its machine count as online, so the planner never lacked operators for a whole trial, and gave runs to machines that never learned of them.

**Fix.** After a poll has timed out, a builder polls that scheduler again only once it has answered a request for `/health`, with any status. A machine is thus online only at a node whose responses it receives.
The cost is one round trip after a timeout. No message changes, and a builder needs the upgrade, not its scheduler.

A trial that survives short gaps was rejected: with enough such builders the quorum never looks short. A header that asks the scheduler not to count the poll would have needed a new kind of response, since a builder takes any as the acknowledgement of its results.

**Tests.** The script, and seed 2026 in `tests/interop/simulation.sh`.
