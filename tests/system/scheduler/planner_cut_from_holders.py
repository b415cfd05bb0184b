#!/usr/bin/env python3
# Promise: S6 ("A cut link ... costs only time"), B4, B6 ("scheduling must not stall").
# Trigger: the network has four mirrors, and the planner's links to three of them are cut. Every mirror is up, and the
#   two other schedulers, the builders and the clients reach all four.
# Expected: a release of 64 packages is installable within 60 s, through this planner or another.
# Got: the planner stays healthy because one mirror answers. That mirror is no holder of a quarter of the blobs, so
#   their dependents wait "until a mirror stores its inputs", although three mirrors store them.
import time
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case


def check_planner_cut_from_holders(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    planner = cluster.find_planner()
    if not IS_CONTROL:
        cluster.set_links("planner", [(planner.group_id, mirror.port) for mirror in cluster.get_nodes("mirror")[1:]], "reset")
    time.sleep(1)
    text = "".join(format_synthetic_package(f"library{index}", 1) + format_synthetic_package(f"program{index}", 1, f'runtime_dependencies = ["library{index}"]')
                   for index in range(32))
    start = time.time()
    status = publish_packages(cluster, text, "--wait", "--timeout", 60)[0]
    report = require_status_zero(cluster.run_command("status"))
    return status == 0, (f"publish --wait exits {status} after {time.time() - start:.0f} s; {report['progress']['installable_count']} of 64 installable; "
                         f"reasons {set(each['detail'] for each in report['building'])}; same planner {cluster.find_planner() is planner}, healthy {planner.is_healthy()}")


run_case(check_planner_cut_from_holders, operator_count=5, scheduler_count=3, mirror_count=4)
