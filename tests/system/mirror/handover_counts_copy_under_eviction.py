#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M7 (eviction leaves two copies) and M16 (a disk may be replaced while every mirror is healthy).

Trigger: mirror 0 evicts a batch of outputs. It has verified the copies of mirror 1, and downloads those of mirror 2 over
a slow link. Meanwhile the disk of mirror 1 is replaced with one that has no space for third copies. Once every mirror is
healthy again, the disk of mirror 2 is replaced.
Expected: the superseded release still installs.
Seen: the handover of mirror 1 counts the copies that mirror 0 is about to delete, and mirror 0 counts the copies of the
old disk. One copy remains while every `/health` is 200, and the second replacement loses the outputs for good.
CONTROL=1 replaces the first disk after the eviction.
"""

import os
import shutil
import signal
import subprocess
import time

import mirror_devnet as base
from mirror_history import TOOL_NAMES, format_host_dependent_recipes
from mirrors_links import override_url, start_slow_proxy

# Less than twice `min_free_bytes` is free, so a mirror keeps no third copy beyond its budget.
DISK_BYTES = 400_000_000
SETTINGS = {"max_bound_bytes": 1_000_000, "min_free_bytes": 250_000_000}


def check_case(network):
    network.start_network("--operators", 3)
    mirrors, builders = network.list_nodes("mirror"), network.list_nodes("builder")
    for name in builders:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, 4 << 30)
    network.restart_nodes(builders, max_output_bytes=1)
    network.write_root_package("head", "stat")
    network.publish_release(format_host_dependent_recipes(1), "--strict")
    sequence, blob_ids = network.get_latest_sequence(), network.install_in_new_home(*TOOL_NAMES).blob_ids
    base.require(base.wait_until(lambda: all(len(network.list_holders(each)) == 3 for each in blob_ids), 30), "an output lacks a copy")
    network.publish_release(format_host_dependent_recipes(2), "--strict")
    for name in builders:
        subprocess.run(["mount", "-o", "remount,size=5g", network.get_data_directory(name)], check=True)
    network.restart_nodes(builders)

    verified_paths = []
    network.stop_node(mirrors[0], signal.SIGTERM)
    network.mount_tmpfs(mirrors[0], DISK_BYTES)
    override_url(network, mirrors[0], network.urls[mirrors[2]], start_slow_proxy(network.urls[mirrors[2]], 80_000, verified_paths))
    network.restart_nodes(mirrors[:1], **SETTINGS)
    base.require(base.wait_until(lambda: len(verified_paths) >= 2, 30), "mirror 0 verifies no copies")
    eviction_deadline = time.monotonic() + 60
    is_evicted = lambda: not blob_ids & network.list_blob_ids(mirrors[0])
    if base.IS_CONTROL:
        base.require(base.wait_until(is_evicted, 90), "mirror 0 evicted nothing")

    network.wait_for_health(mirrors)
    network.stop_node(mirrors[1], signal.SIGTERM)
    shutil.rmtree(network.get_data_directory(mirrors[1]))
    os.mkdir(network.get_data_directory(mirrors[1]))
    network.mount_tmpfs(mirrors[1], DISK_BYTES)
    network.restart_nodes(mirrors[1:2], **SETTINGS)
    network.wait_for_health(mirrors, 150)
    base.wait_until(is_evicted, eviction_deadline - time.monotonic())
    time.sleep(10)
    network.wait_for_health(mirrors, 60)
    single_count = sum(len(network.list_holders(each)) < 2 for each in blob_ids)
    base.log_message("copies:", [len(network.list_holders(each)) for each in blob_ids])
    network.restart_nodes(mirrors[2:], should_wipe=True)
    base.wait_until(lambda: network.get_health(mirrors[2])[0] == 200, 15)
    lost_count = sum(not network.list_holders(each) for each in blob_ids)
    result = network.install_in_new_home(*TOOL_NAMES, "--release", sequence, timeout_seconds=30)
    return result.returncode == 0, (
        f"{single_count} of {len(blob_ids)} outputs had one copy while every /health was 200, and {lost_count} had none after "
        f"the second replacement; the install exits {result.returncode}: {base.get_last_line(result)[:150]}")


base.run_case(check_case)
