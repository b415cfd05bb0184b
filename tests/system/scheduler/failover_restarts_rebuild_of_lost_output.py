#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: S6 ("no needed run restarts"), S10.
# Trigger: every mirror and builder has lost the output of a library that takes 30 s to build, and a new package waits for it. 15 s
#   into its rebuild, the planner's node gets SIGTERM, as in a rolling upgrade. Two other schedulers are healthy.
# Expected: the three runs continue, so the new package is installable about 15 s later.
# Got: the new planner cancels them before it has read the mirrors' lists of lost outputs, and starts them again.
# CONTROL=1 stops a standby node instead.
import shutil, signal, time
from harness import require
from package_devnet import find_descendant
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until, write_root_package

BUILD_SECONDS = 30


def check_rebuild(cluster):
    builders, mirrors = cluster.get_nodes("builder"), cluster.get_nodes("mirror")
    write_root_package(cluster.directory / "collection", ("sh", "sleep"))
    text = f'[[package]]\nname = "library"\nversion = "1"\ncommand = {{ root = "root", script = "sleep {BUILD_SECONDS}; echo 1 >$out/file" }}\n'
    require_status_zero(publish_packages(cluster, text, "--wait", "--timeout", 90))
    blob_id = require_status_zero(cluster.run_command("status", "library", "--channel", "stable"))["package"]["output"]["id"]
    time.sleep(2)
    for node in builders + mirrors:
        node.stop_process(signal.SIGTERM)
    for node in builders:
        shutil.rmtree(node.data_directory / "outputs")
    for node in mirrors:
        (node.data_directory / "blobs" / blob_id[:2] / blob_id).unlink()
    for node in builders + mirrors:
        node.start_process()
    require_status_zero(publish_packages(cluster, text + format_synthetic_package("application", 1, 'build_dependencies = ["library"]')))

    def list_build_pids():
        return {pid for builder in builders if (pid := find_descendant([builder.process.pid], "sleep"))}

    require(wait_until(lambda: len(list_build_pids()) == 3, 90, 0.5), "the rebuild did not start")
    time.sleep(BUILD_SECONDS / 2)
    planner, first_pids, later_pids = cluster.find_planner(), list_build_pids(), set()
    require(len(first_pids) == 3, f"{len(first_pids)} runs are in progress, expected 3")
    next(node for node in cluster.get_nodes("scheduler") if (node is planner) != IS_CONTROL).stop_process(signal.SIGTERM)
    start = time.time()

    def is_installable():
        later_pids.update(list_build_pids() - first_pids)
        return require_status_zero(cluster.run_command("status", "application", "--channel", "stable"))["package"]["status"] == "installable"

    is_finished = wait_until(is_installable, 70, 1)
    return is_finished and not later_pids, f"{len(later_pids)} runs started again; the dependent is {'installable' if is_finished else 'unfinished'} {time.time() - start:.0f} s after the stop"


run_case(check_rebuild, operator_count=3, scheduler_count=3, mirror_count=3, has_firewall=False)
