#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: S3 ("A release of at most 32 changes waits behind no rebuild, preempting runs younger than 8 mean build times"), B6.
# Trigger: three operators have 16 slots each, and builds take 50 s. `staging` starts a rebuild of 40 packages. 3 s later `stable`
#   publishes PACKAGE_COUNT (32) instant packages.
# Expected: that release is installable within 25 s. Every run of the rebuild is young.
# Got: only the packages within the flow's share get express runs. The others are queued behind the rebuild, and are never promoted.
# CONTROL=1 publishes 6 packages.
import os, time
from harness import require
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until, write_root_package

BUILD_SECONDS, MAX_SECONDS = 50, 25
PACKAGE_COUNT = 6 if IS_CONTROL else int(os.environ.get("PACKAGE_COUNT", 32))
REBUILD_COUNT = int(os.environ.get("REBUILD_COUNT", 40))


def format_long_packages(count, version):
    return "".join(f'[[package]]\nname = "long-{index}"\nversion = "{version}"\n'
                   f'command = {{ root = "root", script = "sleep {BUILD_SECONDS}; echo {index} >$out/file" }}\n' for index in range(count))


def check_small_release(cluster):
    planner = cluster.find_planner()
    write_root_package(cluster.directory / "collection", ("sh", "sleep"))
    # The planner learns the build time.
    require_status_zero(publish_packages(cluster, format_long_packages(16, 1), "--wait", "--timeout", 120, channel="staging"))
    require_status_zero(publish_packages(cluster, format_long_packages(REBUILD_COUNT, 2), channel="staging"))
    require(wait_until(lambda: planner.get_status().get("running_run_count") == 48, 30), "the rebuild does not fill the slots")
    time.sleep(3)
    (cluster.directory / "collection" / "root.toml").unlink()
    require_status_zero(publish_packages(cluster, "".join(format_synthetic_package(f"small-{index}", 1) for index in range(PACKAGE_COUNT))))
    start = time.time()
    status = cluster.run_command("status", "--channel", "stable", "--wait", "--timeout", MAX_SECONDS)[0]
    duration = time.time() - start
    installable_count = require_status_zero(cluster.run_command("status", "--channel", "stable"))["progress"]["installable_count"]
    final_status = cluster.run_command("status", "--channel", "stable", "--wait", "--timeout", 70)[0]
    return status == 0, (f"{installable_count} of {PACKAGE_COUNT} instant packages are installable after {duration:.0f} s; "
                         f"status --wait exits {final_status} after {time.time() - start:.0f} s")


run_case(check_small_release, operator_count=3, scheduler_count=1, mirror_count=3, slot_count=16, has_firewall=False)
