#!/usr/bin/env python3
# Promise: S6 ("A cut link ... costs only time", another node plans), B4, B6 ("scheduling must not stall").
# Trigger: the port of the planner refuses connections (a firewall rule, or a dead reverse proxy). The planner can still
#   dial the log, the mirrors and its peers. Two other schedulers are healthy. MODE=drop drops the packets instead.
# Expected: another scheduler plans, so a release of one package is installable within 60 s.
# Got: the unreachable node stays the planner with 0 machines, the two others refuse every poll, and nothing is built.
import os, subprocess, time
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, send_request


def check_unreachable_planner(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    planner = cluster.find_planner()
    others = [node for node in cluster.get_nodes("scheduler") if node is not planner]
    if not IS_CONTROL:
        verdict = "drop" if os.environ.get("MODE") == "drop" else "reject with tcp reset"
        rules = f"table inet firewall {{\nchain input {{ type filter hook input priority 0; tcp dport {planner.port} {verdict}; }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    # A dispatcher keeps its builders for 3 s after its last answer from the planner.
    time.sleep(5)
    start = time.time()
    status = publish_packages(cluster, format_synthetic_package("small", 2), "--wait", "--timeout", 60)[0]
    states = [(node.get_status().get("is_planner"), send_request(node.port, "/health")[1].decode()) for node in others]
    return status == 0, f"publish --wait exits {status} after {time.time() - start:.0f} s; is_planner and /health of the other schedulers: {states}"


run_case(check_unreachable_planner, operator_count=5, scheduler_count=3, mirror_count=3)
