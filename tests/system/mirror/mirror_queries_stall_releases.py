#!/usr/bin/env python3
# Promise: B6 (no stall), M8 (overload gives 429; a mirror keeps serving).
# Trigger: three mirrors share one core. 700 anonymous clients of each repeat `has-blobs` queries during a rebuild of
#   600 packages. CONTROL=1 leaves out the queries.
# Expected: a library and its dependent on another channel are accepted within 30 s.
# Got: after 60 s the dependent is still "waiting until a mirror stores its inputs".
from overload_cluster import overload_mirrors, run_case


def check_releases(cluster):
    durations, lost_count, description = overload_mirrors(cluster)
    return max(durations) <= 30, f"slowest of {len(durations)} releases: {max(durations)} s; listed as lost: {lost_count}; {description}"


run_case(check_releases, operator_count=5, scheduler_count=1, mirror_count=3, slot_count=4)
