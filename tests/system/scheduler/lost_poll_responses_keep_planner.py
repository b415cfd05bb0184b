#!/usr/bin/env python3
# CI: required
# Promises: S14 (a planner that cannot get a quorum built hands over), S6, B4, B6. Seed 2026 of hearth-simulation.
# Trigger: two schedulers are cut from each other. The planner serves one of seven builders. The polls of the other six reach it,
#   but its responses to them are dropped. The other scheduler reaches the log and the mirrors, and every builder reaches it.
# Expected: the other scheduler plans, and a release of one instant package is installable within 60 s.
# Got: each poll made its machine count as online, so the planner never lacked operators for long, and nothing was built.
# CONTROL=1 drops the polls too.
import time
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, send_request


def check_lost_responses(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    planner = cluster.find_planner()
    (standby,) = [node for node in cluster.get_nodes("scheduler") if node is not planner]
    cluster.set_links("schedulers", [(planner.group_id, standby.port), (standby.group_id, planner.port)])
    builder_links = [(node.group_id, planner.port) for node in cluster.get_nodes("builder")[1:]]
    cluster.set_links("builders", builder_links, "drop" if IS_CONTROL else "responses")
    time.sleep(10)
    start = time.time()
    status = publish_packages(cluster, format_synthetic_package("small", 2), "--wait", "--timeout", 60)[0]
    states = [(node.get_status().get("is_planner"), node.get_status().get("online_machine_count"), send_request(node.port, "/health")[1].decode())
              for node in (planner, standby)]
    return status == 0, f"publish --wait exits {status} after {time.time() - start:.0f} s; is_planner, machines and /health of the two schedulers: {states}"


run_case(check_lost_responses, operator_count=7, scheduler_count=2, mirror_count=3)
