#!/usr/bin/env python3
# Promises M5 and M7: accepted outputs have three copies, and "a release that uses an evicted output again restores it".
# Trigger: two of three mirrors are down while a release reverts a package to a version whose output was evicted.
# Expected: after their restart, both copy that output of the latest release.
# Got: they never do, and report healthy. The output has one copy.
# CONTROL=1 restarts the two mirrors before the revert is published.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    mirrors = network.list_nodes("mirror")
    network.restart_nodes(mirrors, max_bound_bytes=1_500_000)
    network.wait_for_health(mirrors)
    network.publish_release(format_synthetic_package("library", "1", 1_000_000))
    (blob_id,) = network.install_in_new_home("library").blob_ids
    network.publish_release(format_synthetic_package("library", "2", 1_000_000))
    require(wait_until(lambda: not network.list_holders(blob_id), 20), "version 1 was not evicted")
    for name in mirrors[1:]:
        network.stop_node(name, signal.SIGTERM)
    if IS_CONTROL:
        network.restart_nodes(mirrors[1:])
        network.wait_for_health(mirrors)
    network.publish_release(format_synthetic_package("library", "1", 1_000_000))
    if not IS_CONTROL:
        network.restart_nodes(mirrors[1:])
    wait_until(lambda: len(network.list_holders(blob_id)) == 3, 60)
    copy_count, statuses = len(network.list_holders(blob_id)), [network.get_health(name)[0] for name in mirrors]
    return copy_count == 3, f"the latest release's output has {copy_count} of 3 copies; /health of the mirrors: {statuses}"


run_case(check_case)
