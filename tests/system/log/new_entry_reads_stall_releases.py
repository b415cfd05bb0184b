#!/usr/bin/env python3
# Promise: L9 (overload "delays only its own kind of request"), B6.
# Trigger: CONNECTIONS (5,000) anonymous clients of each replica read its last 1,000 entries again and again.
#   CONTROL=1 uses one client for each replica.
# Expected: each release of one package is installable within 15 s.
# Got: releases take tens of seconds, or time out.
import time
from overload_cluster import *


def check_reads(cluster):
    packages = "".join(format_synthetic_package(f"package-{index}", 1) for index in range(get_setting("PACKAGES", 600)))
    require_status_zero(publish_packages(cluster, packages, "--wait", "--timeout", 120, channel="staging"))
    idle_seconds = [time_small_release(cluster, 60) for _ in range(3)][-1]
    before = cluster.find_leader().get_status()
    # The margin keeps the start within the last 1,024 entries while the log grows.
    path = f"/v1/entries?start={max(0, before['log_size'] - get_setting('LAG', 850))}"
    loads = [start_load(cluster, node, 1 if IS_CONTROL else get_setting("CONNECTIONS", 5000), path) for node in cluster.get_nodes("log")]
    time.sleep(8)
    durations, deadline = [], time.monotonic() + 25
    while time.monotonic() < deadline:
        durations.append(time_small_release(cluster, 45))
        time.sleep(2)
    health = send_request(cluster.get_nodes("scheduler")[0].port, "/health")[:2]
    responses = [stop_load(load) for load in loads]
    later_seconds = time_small_release(cluster, 60)
    return max(durations) <= 15, (f"releases: {durations} s (idle: {idle_seconds} s, afterwards: {later_seconds} s); reads of one replica: {responses[0]}; "
                                  f"new terms: {cluster.find_leader().get_status()['term'] - before['term']}; the planner's /health: {health}")


run_case(check_reads, operator_count=3, scheduler_count=1, mirror_count=3, slot_count=4)
