#!/usr/bin/env python3
# Promise: M6, M8, S10. `/v1/lost-outputs` lists an output only if no mirror has or receives it and no builder has offered it.
# Trigger: three mirrors share one core. 700 anonymous clients of each repeat `has-blobs` queries during a rebuild of
#   600 packages. Nothing is deleted, and every builder stays online. CONTROL=1 leaves out the queries.
# Expected: no mirror lists a lost output.
# Got: mirrors list accepted outputs as lost while they refuse their uploads, and the planner has them rebuilt.
from overload_cluster import overload_mirrors, run_case


def check_lost_outputs(cluster):
    durations, lost_count, description = overload_mirrors(cluster)
    return lost_count == 0, f"a mirror listed up to {lost_count} outputs as lost; slowest release: {max(durations)} s; {description}"


run_case(check_lost_outputs, operator_count=5, scheduler_count=1, mirror_count=3, slot_count=4)
