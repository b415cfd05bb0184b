#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B4 ("its acceptance never hinges on one builder"), S5, S2, S18.
# Trigger: four operators, of which one has run `hearth builder pause` (`active_hours` and `idle_only` have the same effect). Builds
#   take BUILD_SECONDS. One of the other three builders is down for 8 s during a build, as in an upgrade.
# Expected: that builder gets its run again, and the package is installable within BUILD_SECONDS + WAIT_SECONDS of its return.
# Got: the run is queued at the paused builder and stays there, while the restarted builder is idle.
# CONTROL=1 stops the fourth builder instead of pausing it.
import os, signal, time
from harness import require
from partitioned_cluster import IS_CONTROL, publish_packages, require_status_zero, run_case, wait_until, write_root_package

BUILD_SECONDS = int(os.environ.get("BUILD_SECONDS", 45))
WAIT_SECONDS = int(os.environ.get("WAIT_SECONDS", 45))


def format_packages(first_version):
    return "".join(f'[[package]]\nname = "package-{index}"\nversion = "{first_version if index == 0 else 1}"\n'
                   f'command = {{ root = "root", script = "sleep {BUILD_SECONDS}; echo {index} >$out/file" }}\n' for index in range(8))


def check_paused_builder(cluster):
    planner, builders = cluster.find_planner(), cluster.get_nodes("builder")
    require(wait_until(lambda: planner.get_status().get("online_operator_count") == 4, 60), "a builder is offline")
    write_root_package(cluster.directory / "collection", ("sh", "sleep"))
    if IS_CONTROL:
        builders[3].stop_process(signal.SIGTERM)
    else:
        cluster.require_success("builder", "pause", "--config", builders[3].directory / "config.toml")
    require_status_zero(publish_packages(cluster, format_packages(1), "--wait", "--timeout", 3 * BUILD_SECONDS, timeout=4 * BUILD_SECONDS))
    require_status_zero(publish_packages(cluster, format_packages(2)))
    require(wait_until(lambda: planner.get_status().get("running_run_count") == 3, 30), "the three runs did not start")
    builders[0].stop_process(signal.SIGTERM)
    time.sleep(8)
    builders[0].start_process()
    require(wait_until(builders[0].is_running, 5), "the builder did not start")
    start, timeout = time.time(), BUILD_SECONDS + WAIT_SECONDS
    status = cluster.run_command("status", "--channel", "stable", "--wait", "--timeout", timeout, timeout=timeout + 30)[0]
    duration = time.time() - start
    package = require_status_zero(cluster.run_command("status", "package-0", "--channel", "stable"))["package"]
    counts = {key: planner.get_status().get(key) for key in ("online_operator_count", "running_run_count", "queued_run_count")}
    return status == 0, (f"status --wait exits {status} {duration:.0f} s after the restart; the package of {BUILD_SECONDS} s is "
                         f"{package['status']} ({package['detail']}); {counts}")


run_case(check_paused_builder, operator_count=4, scheduler_count=1, mirror_count=3, slot_count=16, has_firewall=False)
