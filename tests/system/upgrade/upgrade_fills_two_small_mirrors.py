#!/usr/bin/env python3
"""Promises: M5 (accepted outputs have three copies) and O10.

Trigger: under 4ae497b, two mirrors of 100 MB with default settings have evicted most of 125 MB of history, which a larger
third mirror keeps. The network is upgraded, and one release is published. There is no fault.
CONTROL=1 restarts the nodes with 4ae497b.
Expected: the mirrors stay healthy, and the new outputs have three copies. A second copy of the history fits on the two disks.
Seen: both small mirrors copy the history. At least one fills its disk, fails /health and cannot store the new outputs.
Cause: hearth-mirror/src/repair/handover.rs, `query_evicted_outputs`, has each holder expect every output that has one
other copy, without a check of free space, and `evict_candidates` drops none until the other small mirror stores it.
"""

import os
import signal
import time

import mirror_devnet as base
import mirror_history as history
from mirror_history import format_recipes

RELEASE_COUNT, PACKAGE_COUNT = 10, 5


def check_case(network):
    network.binary = os.environ["HEARTH_4AE497B"]
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    for name in mirrors[:2]:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, 100_000_000)
        network.start_node(name)
    network.wait_for_health(mirrors)
    network.write_root_package("head")
    for version in range(RELEASE_COUNT):
        network.publish_release(format_recipes(version, PACKAGE_COUNT), "--strict")
        time.sleep(1)
    time.sleep(2)
    network.wait_for_health(mirrors)
    free_megabytes = history.list_free_megabytes(network)[:2]
    for name in reversed(network.urls):
        network.stop_node(name, signal.SIGTERM)
    network.binary = network.binary if base.IS_CONTROL else "hearth"
    for name in network.urls:
        network.start_node(name)
    network.wait_for_health([*network.list_nodes("log"), mirrors[2]], 60)
    time.sleep(10)
    previous_ids = network.list_blob_ids(mirrors[2])
    result = network.publish_release(format_recipes(RELEASE_COUNT, PACKAGE_COUNT), "--strict", must_succeed=False, timeout_seconds=30)

    def count_copies():
        return [len(network.list_holders(blob_id)) for blob_id in network.list_blob_ids(mirrors[2]) - previous_ids]

    has_recovered = base.wait_until(lambda: set(count_copies()) == {3} and all(network.get_health(name)[0] == 200 for name in mirrors), 75)
    return has_recovered and result.returncode == 0, (
        f"free MB: {free_megabytes} before, {history.list_free_megabytes(network)[:2]} after; publish --wait exits {result.returncode}; "
        f"copies of the new outputs: {count_copies()}; /health: {[network.get_health(name) for name in mirrors]}"
    )


base.run_case(check_case)
