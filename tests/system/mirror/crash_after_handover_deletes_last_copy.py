#!/usr/bin/env python3
# Promises M7 and O1, and docs/blobs.md: "the last copy of a command's output is never evicted".
# Trigger: an amendment gives evicted outputs a new primary. It copies and confirms them, the old primary deletes its
# copies, and the new one gets SIGKILL within a second. The outputs together exceed its max_unbound_bytes.
# The sealed recipes record the size of the build's file system, which has changed since, so no rebuild restores them.
# Expected: the restarted primary keeps the copies that it confirmed.
# Got: their rows were not durable. Its sweep takes the files for unbound uploads and deletes them, permanently.
# CONTROL=1 sends SIGKILL 3 s later. The amendment is repeated up to 24 times, since the deletion is a race.
import os
import time

import mirror_devnet as base
from mirror_history import check_old_release, create_last_copies


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    recipes = "".join(base.format_synthetic_package(f"package-{index}", 1, 100) for index in range(1500))
    network.publish_release(recipes, channel="staging", timeout_seconds=150)
    sequence, blob_ids = create_last_copies(network, mirrors)
    network.restart_nodes(mirrors, max_unbound_bytes=500_000)
    network.wait_for_health(mirrors)
    for attempt in range(24):
        # The mirror that the previous amendment removed has no copies. An eviction needs two other holders.
        primary, other, third = (mirrors[(attempt + offset) % 3] for offset in range(3))
        network.amend_mirror_urls([network.urls[primary], network.urls[third]])
        paths = [network.get_blob_path(other, blob_id) for blob_id in blob_ids]
        is_deleted = base.wait_until(lambda paths=paths: not any(map(os.path.exists, paths)), 30, 0.005)
        base.require(is_deleted, "the removed mirror kept its copies")
        time.sleep(3 if base.IS_CONTROL else 0)
        network.stop_node(primary)
        # The restarted mirror cannot copy a deleted file again.
        network.stop_node(third)
        base.require(blob_ids <= network.list_blob_ids(primary), f"{primary} lacks an output before its restart")
        network.start_node(primary)
        time.sleep(2 + attempt * 0.137 % 1)
        missing_ids = blob_ids - network.list_blob_ids(primary)
        network.start_node(third)
        if missing_ids:
            return False, f"attempt {attempt}: {primary} deleted {len(missing_ids)} copies that it had confirmed"
    # A mirror serves a deleted blob from its memory cache for up to 30 s.
    network.restart_nodes(mirrors)
    return check_old_release(network, sequence, blob_ids, mirrors)


base.run_case(check_case)
