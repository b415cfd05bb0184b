#!/usr/bin/env python3
# Promises M5 and M8; docs/blobs.md: a mirror that started with an empty disk "copies all of its share that any mirror stores".
# Trigger: as in ../mirror/disk_replacement_loses_old_outputs.py, but the mirrors restart together, and the one with the new
#   disk starts 4 s before its peers. Once all are healthy, and 15 s later, the other two disks are replaced.
# Expected: the first mirror has copied the old outputs when /health is 200, and the old release installs.
# Got: it asks its peers for them once, ignores that none answered, and is healthy. The outputs are then lost permanently.
# CONTROL=1 starts the peers first.
import os
import shutil
import signal
import subprocess
import time

import mirror_devnet as base
import mirror_history as history


def format_recipes(version, output_bytes):
    return history.format_host_dependent_recipes(version).replace("-c 300000", f"-c {output_bytes}")


def replace_disk(network, name):
    network.stop_node(name, signal.SIGTERM)
    # The mount point itself cannot be removed.
    shutil.rmtree(network.get_data_directory(name), ignore_errors=True)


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
    network.publish_release(format_recipes(2, 5_000_000), "--strict")
    time.sleep(3)
    base.require(all(len(network.list_holders(each)) == 3 for each in blob_ids), "an output has fewer than 3 copies")
    replaced, *peers = mirrors
    for name in peers:
        network.stop_node(name, signal.SIGTERM)
    replace_disk(network, replaced)
    for names in (peers, [replaced]) if base.IS_CONTROL else ([replaced], peers):
        for name in names:
            network.start_node(name)
        time.sleep(4)
    network.wait_for_health(mirrors, 60)
    base.wait_until(lambda: blob_ids <= network.list_blob_ids(replaced), 15)
    description = f"{replaced} has {len(blob_ids & network.list_blob_ids(replaced))} of 9 old outputs with /health {network.get_health(replaced)[0]}"
    base.log_message(description)
    for name in peers:
        replace_disk(network, name)
    for name in peers:
        network.start_node(name)
    time.sleep(3)
    is_installable, outcome = history.check_old_release(network, sequence, blob_ids, mirrors)
    return is_installable, f"{description}; {outcome}"


base.run_case(check_case)
