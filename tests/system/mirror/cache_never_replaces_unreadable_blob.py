#!/usr/bin/env python3
# CI: required
"""Promise M11: a cache can be a client's only source. docs/blobs.md: `/health` answers 503 for disk errors.

Trigger: one bit of one cached blob flips on the cache's disk, whose file system has checksums, so a read gives EIO.
Expected: the cache downloads the blob again, and the install succeeds.
Seen: it answers 503 for that blob to every client, also after a restart, and its `/health` stays 200.
CONTROL=1 mounts the file system without checksums, so the same bit is read without an error.
"""

import mirror_devnet as base
from mirrors_disks import flip_bit, is_readable, move_to_btrfs


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(base.format_synthetic_package("tool", 1, 600_000))
    cache = network.add_node("cache", 9200, trust_file=network.trust_file)
    network.wait_for_health([cache])
    image_path = move_to_btrfs(network, cache, not base.IS_CONTROL)
    network.start_node(cache)
    network.wait_for_health([cache])
    options = ("tool", "--source", network.urls[cache], "--no-mirrors")
    result = network.install_in_new_home(*options)
    base.require(result.returncode == 0, f"first install: {base.get_last_line(result)}")
    path = network.get_blob_path(cache, *result.blob_ids)
    network.stop_node(cache)
    flip_bit(image_path, path, 100_000)
    base.require(is_readable(path) == base.IS_CONTROL, "the flipped bit has the wrong effect")
    statuses = []
    for _ in range(2):
        network.restart_nodes([cache])
        network.wait_for_health([cache])
        for _ in range(2):
            result = network.install_in_new_home(*options, timeout_seconds=40)
            statuses.append(result.returncode)
    return statuses[-1] == 0, (
        f"exit statuses of installs through the cache, with a restart after the second: {statuses}; "
        f"/health answers {network.get_health(cache)}; {base.get_last_line(result)[:200]}")


base.run_case(check_case)
