#!/usr/bin/env python3
# CI: required
# Promise: V11 (a refusal needs a fresh confirmation, and is otherwise "not known", exit 4), C1, U9.
# Trigger: the mirrors lag behind the log. A publisher yanks a version of the release that it has just published.
# Expected: the yank succeeds, or exits 4, so that it is retried.
# Got: exit 2, invalid input: 'stable release 1 has small "1", not "2"', although the log has told the command of release 2.
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case


def check_yank(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    if not IS_CONTROL:
        cluster.set_links("mirrors", [(mirror.group_id, replica.port) for mirror in cluster.get_nodes("mirror") for replica in cluster.get_nodes("log")])
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 2)))
    status, _, errors = cluster.run_command("yank", "small", 2, "--channel", "stable", "--message", "defective")
    return status in (0, 4), f"the yank of the latest release's version exits {status}: {errors}"


run_case(check_yank, operator_count=4, scheduler_count=1, mirror_count=3)
