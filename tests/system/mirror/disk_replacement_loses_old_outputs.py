#!/usr/bin/env python3
# Promises M5 and M8, and docs/blobs.md: an output of an earlier format has 3 copies "always, unless an earlier version of
# Hearth evicted it".
# Trigger: after an upgrade from 4ae497b, three mirrors with default settings are 82% full. Nothing was evicted. Their
# disks are replaced one at a time, each only after every mirror answers /health with 200.
# The sealed recipes record the size of the build's file system, which has changed since, so no rebuild restores them.
# Expected: each empty mirror copies the old outputs, which fit as they did before, and the old release installs.
# Got: it skips most of those whose primary it is not, and is healthy. Replacing their primary then loses them permanently.
# CONTROL=1 publishes a small second release, so that the disks are 30% full.
import os
import shutil
import signal
import subprocess
import time

import mirror_devnet as base
import mirror_history as history


def format_recipes(version, output_bytes):
    return history.format_host_dependent_recipes(version).replace("-c 300000", f"-c {output_bytes}")


def check_case(network):
    network.binary = os.environ["HEARTH_4AE497B"]
    network.start_network("--operators", 3)
    mirrors, builders = network.list_nodes("mirror"), network.list_nodes("builder")
    for name in mirrors + builders:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, 100_000_000 if name in mirrors else 4 << 30)
    network.restart_nodes(mirrors)
    network.restart_nodes(builders, max_output_bytes=1)
    network.wait_for_health(mirrors)
    network.write_root_package("head", "stat")
    network.publish_release(format_recipes(1, 2_000_000), "--strict")
    sequence, blob_ids = network.get_latest_sequence(), network.install_in_new_home(*history.TOOL_NAMES).blob_ids
    base.require(len(blob_ids) == len(history.TOOL_NAMES), "the first release did not install")
    for name in builders:
        subprocess.run(["mount", "-o", "remount,size=5g", network.get_data_directory(name)], check=True)
    history.restart_network(network, "hearth")
    network.publish_release(format_recipes(2, 1_000_000 if base.IS_CONTROL else 6_800_000), "--strict")
    time.sleep(3)

    def count_copies():
        return [len(network.list_holders(blob_id)) for blob_id in sorted(blob_ids)]

    base.require(set(count_copies()) == {3}, "an output has fewer than 3 copies")
    network.wait_for_health(mirrors)
    base.log_message("free MB:", history.list_free_megabytes(network))
    for name in mirrors:
        network.stop_node(name, signal.SIGTERM)
        # The mount point itself cannot be removed.
        shutil.rmtree(network.get_data_directory(name), ignore_errors=True)
        network.start_node(name)
        time.sleep(5)
        network.wait_for_health(mirrors, 90)
        base.log_message(f"all are healthy after replacing {name}; copies: {count_copies()}; free MB:", history.list_free_megabytes(network))
    copy_counts = count_copies()
    is_installable, description = history.check_old_release(network, sequence, blob_ids, mirrors)
    return is_installable and set(copy_counts) == {3}, f"copies: {copy_counts}; {description}"


base.run_case(check_case)
