#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises M6 (a mirror finds damage "by checking each frame that it serves"), M7 (two copies) and M8 (`/health`).

Trigger: eviction has left two copies of an output that no rebuild restores. One bit of one copy flips on a file system
with checksums, so a read gives EIO. Clients request that copy, and the mirror logs the error. 20 s later every mirror
is healthy, and the operator replaces the other holder's disk. The scrubber's rate is that of a store whose pass takes days.
Expected: the mirror replaces the copy that it failed to serve, or fails `/health`, so the output survives.
Seen: it keeps reporting the blob as stored and itself as healthy, and the accepted output is lost.
CONTROL=1 mounts the file system without checksums, so the same bit is read without an error.
"""

import signal
import subprocess
import time

import mirror_devnet as base
from mirror_history import TOOL_NAMES, format_host_dependent_recipes
from mirrors_disks import flip_bit, is_readable, move_to_btrfs


def check_case(network):
    network.start_network("--operators", 3)
    mirrors, builders, damaged_name = network.list_nodes("mirror"), network.list_nodes("builder"), "mirror-0"
    image_path = move_to_btrfs(network, damaged_name, not base.IS_CONTROL)
    network.restart_nodes(mirrors, max_bound_bytes=1_000_000, scrub_bytes_per_second="100 B")
    for name in builders:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, 4 << 30)
    network.restart_nodes(builders, max_output_bytes=1)
    network.wait_for_health(mirrors)
    network.write_root_package("head", "stat")
    network.publish_release(format_host_dependent_recipes(1), "--strict")
    sequence, blob_ids = network.get_latest_sequence(), network.install_in_new_home(*TOOL_NAMES).blob_ids
    base.require(base.wait_until(lambda: all(len(network.list_holders(each)) == 3 for each in blob_ids), 30), "an output lacks a copy")
    network.publish_release(format_host_dependent_recipes(2), "--strict")
    base.require(base.wait_until(lambda: all(len(network.list_holders(each)) == 2 for each in blob_ids), 40), "no third copy was evicted")
    for name in builders:
        subprocess.run(["mount", "-o", "remount,size=5g", network.get_data_directory(name)], check=True)
    blob_id = next(each for each in blob_ids if damaged_name in network.list_holders(each))
    (other_name,) = set(network.list_holders(blob_id)) - {damaged_name}
    # The restart empties the mirror's memory cache.
    network.restart_nodes([damaged_name])
    network.wait_for_health(mirrors)
    path = network.get_blob_path(damaged_name, blob_id)
    flip_bit(image_path, path, 100_000)
    base.require(is_readable(path) == base.IS_CONTROL, "the flipped bit has the wrong effect")
    statuses = []
    for _ in range(10):
        statuses.append(base.send_request(f"{network.urls[damaged_name]}/blobs/{blob_id[:2]}/{blob_id}")[0])
        time.sleep(2)
    if not all(network.get_health(name)[0] == 200 for name in mirrors):
        return True, f"a mirror fails /health: {[network.get_health(name) for name in mirrors]}"
    network.restart_nodes([other_name], should_wipe=True)
    base.wait_until(lambda: network.get_health(other_name)[0] == 200, 20)
    result = network.install_in_new_home(*TOOL_NAMES, "--release", sequence, timeout_seconds=45)
    return result.returncode == 0, (
        f"the damaged mirror answered {sorted(set(statuses))} to 10 requests in 20 s, and every /health was 200; "
        f"after the other holder's disk was replaced, the install exits {result.returncode}: {base.get_last_line(result)[:200]}")


base.run_case(check_case)
