#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promises: S14 (a planner that cannot append hands over), docs/scheduler-rules.md#failures.
# Trigger: the planner's packets of over 2,000 bytes to the log are dropped, so its empty appends succeed and its schedule does not.
# Expected: the other scheduler plans, and a release of 100 instant packages is installable within 25 s, before the append times out.
# CONTROL=1 drops nothing.
import time
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case


def check_dropped_appends(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    planner = cluster.find_planner()
    if not IS_CONTROL:
        cluster.set_links("log", [(planner.group_id, node.port) for node in cluster.get_nodes("log")], "large requests")
    start = time.time()
    text = "".join(format_synthetic_package(f"package-{index}", 1) for index in range(100))
    status = publish_packages(cluster, text, "--wait", "--timeout", 25)[0]
    has_moved = cluster.find_planner() is not planner
    return status == 0 and has_moved != IS_CONTROL, f"publish --wait exits {status} after {time.time() - start:.0f} s; the planner has moved: {has_moved}"


run_case(check_dropped_appends, operator_count=3, scheduler_count=2, mirror_count=3, slot_count=16)
