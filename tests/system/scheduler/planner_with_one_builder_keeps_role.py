#!/usr/bin/env python3
# CI: required
# Promises: S14 (a planner that no other node reaches hands over), S6, B4, B6. Seed 2026 of hearth-simulation.
# Trigger: one of three schedulers is down (SCHEDULER_COUNT=2 has two, and stops none). The planner is then cut from the other
#   scheduler and from four of five builders. It still reaches the log, the mirrors and one builder, as those of its own site.
#   The other scheduler reaches the log and the mirrors, and every builder reaches it.
# Expected: the other scheduler plans, and a release of one instant package is installable within 60 s.
# Got: the planner keeps its role with one machine, the other scheduler refuses every poll, and nothing is built.
# CONTROL=1 cuts the fifth builder from the planner too.
import os, time
from harness import require
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, send_request


def check_partitioned_planner(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    planner = cluster.find_planner()
    standby, *stopped_nodes = [node for node in cluster.get_nodes("scheduler") if node is not planner]
    for node in stopped_nodes:
        node.stop_process()
    time.sleep(3)
    require(planner.get_status().get("is_planner"), "the planner changed during the set-up")
    cut_builders = cluster.get_nodes("builder")[0 if IS_CONTROL else 1:]
    cluster.set_links("partition", [(planner.group_id, standby.port), *((node.group_id, planner.port) for node in (standby, *cut_builders))])
    time.sleep(10)
    start = time.time()
    status = publish_packages(cluster, format_synthetic_package("small", 2), "--wait", "--timeout", 60)[0]
    states = [(node.get_status().get("is_planner"), node.get_status().get("online_machine_count"), send_request(node.port, "/health")[1].decode())
              for node in (planner, standby)]
    return status == 0, f"publish --wait exits {status} after {time.time() - start:.0f} s; is_planner, machines and /health of the two schedulers: {states}"


run_case(check_partitioned_planner, operator_count=5, scheduler_count=int(os.environ.get("SCHEDULER_COUNT", 3)), mirror_count=3)
