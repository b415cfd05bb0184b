#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B6 (scheduling does not stall or starve other work), S14, docs/scheduler-rules.md ("Another node serves it").
# Trigger: one package needs more memory than any machine has, so it waits. The site of a standby scheduler, with one of seven builders,
#   is then cut from the other two schedulers and the other six builders. Every node still reaches the log and the mirrors.
# Expected: the planner, which has six builders, keeps its role, and each release of one instant package is installable within 15 s.
# Got: the waiting package counts as a missing quorum, so the role goes to the scheduler with one builder, and nothing is built meanwhile.
# CONTROL=1 omits the package that waits.
import os
import time

from harness import require
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 100))
MAX_RELEASE_SECONDS = 15
LARGE_PACKAGE = "" if IS_CONTROL else format_synthetic_package("large", 1, 'resources = { memory = "2000 GiB" }')


def check_partitioned_site(cluster):
    def publish_and_install(version):
        require_status_zero(publish_packages(cluster, LARGE_PACKAGE + format_synthetic_package("small", version)))
        start = time.monotonic()

        def is_installed():
            return cluster.run_command("install", "small", home="admin")[0] == 0 and f"'version': '{version}'" in str(cluster.run_command("list")[1])

        wait_until(is_installed, 200, 0.5)
        return round(time.monotonic() - start)

    require(publish_and_install(0) < MAX_RELEASE_SECONDS, "the first release is slow")
    planner, schedulers = cluster.find_planner(), cluster.get_nodes("scheduler")
    remote_scheduler = [node for node in schedulers if node is not planner][-1]
    local_schedulers = [node for node in schedulers if node is not remote_scheduler]
    remote_builder, *local_builders = cluster.get_nodes("builder")
    links = [(node.group_id, remote_scheduler.port) for node in (*local_schedulers, *local_builders)]
    links += [(node.group_id, other.port) for node in (remote_scheduler, remote_builder) for other in local_schedulers]
    cluster.set_links("partition", links)
    time.sleep(15)
    durations, planners, deadline = [], [], time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        durations.append(publish_and_install(len(durations) + 1))
        names = [node.name for node in schedulers if node.get_status().get("is_planner")]
        if planners[-1:] != [names]:
            planners.append(names)
        time.sleep(2)
    slow_durations = [each for each in durations if each >= MAX_RELEASE_SECONDS]
    return not slow_durations, f"of {len(durations)} releases, the slowest took {sorted(durations)[::-1][:4]} s; planners after them: {planners}"


run_case(check_partitioned_site, operator_count=7, scheduler_count=3, mirror_count=3)
