#!/usr/bin/env python3
# Promise: L11 ("A one-way partition cannot prevent an election"), O1 ("Five replicas survive two failures"), L15.
# Trigger: the port of the log's leader refuses connections (a firewall rule, or a dead reverse proxy). The leader can
#   still dial its peers. The other four replicas are healthy and fully connected. MODE=drop drops the packets instead.
# Expected: the four others serve the log, so `publish` and `status` work again within 60 s.
# Got: the unreachable replica stays the leader. Every append and linearizable read fails.
import os, subprocess, time
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case


def check_unreachable_leader(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    leader = cluster.find_leader()
    followers = [node for node in cluster.get_nodes("log") if node is not leader]
    if not IS_CONTROL:
        verdict = "drop" if os.environ.get("MODE") == "drop" else "reject with tcp reset"
        rules = f"table inet firewall {{\nchain input {{ type filter hook input priority 0; tcp dport {leader.port} {verdict}; }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    start = time.time()
    while True:
        publish_status = publish_packages(cluster, format_synthetic_package("small", 2))[0]
        query_status = cluster.run_command("status")[0]
        has_held = publish_status == query_status == 0
        if has_held or time.time() > start + 60:
            break
    return has_held, (f"after {time.time() - start:.0f} s: publish exits {publish_status}, status exits {query_status}; first leader {leader.name}, "
                      f"the others follow {[node.get_status().get('leader_id') for node in followers]}, healthy {[node.is_healthy() for node in followers]}")


run_case(check_unreachable_leader, operator_count=4, scheduler_count=1, mirror_count=3)
