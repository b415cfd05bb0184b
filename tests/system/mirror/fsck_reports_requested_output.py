#!/usr/bin/env python3
# CI: required
"""Promises: O9 and M7. `fsck mirror` exits 3 only for a problem, and an evicted output is none.

Trigger: a reader requests an evicted output, and the mirrors stop before it has returned.
Expected: `fsck` exits 0 for each healthy mirror.
Got: it exited 3 with "blob ... is missing".
CONTROL=1 leaves out the request.
"""

import signal

import mirror_devnet as base


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    network.restart_nodes(mirrors, max_bound_bytes=150_000, memory_cache_bytes=0)
    network.publish_release(base.format_synthetic_package("tool", 1, 100_000))
    [blob_id] = network.install_in_new_home("tool").blob_ids
    network.publish_release(base.format_synthetic_package("tool", 2, 100_000))
    [latest_id] = network.install_in_new_home("tool").blob_ids
    base.require(base.wait_until(lambda: not network.list_holders(blob_id) and network.list_holders(latest_id) == mirrors, 90), "no eviction")
    # The scan after a start counts a pending restoration as damage on its primary, so it must end before the request.
    network.wait_for_health(mirrors)
    for name in network.list_nodes("builder"):
        network.stop_node(name)
    for name in () if base.IS_CONTROL else mirrors:
        status, _ = base.send_request(f"{network.urls[name]}/blobs/{blob_id[:2]}/{blob_id}")
        base.require(status == 202, f"{name} answers {status}")
    network.wait_for_health(mirrors)
    problems = []
    for name in mirrors:
        network.stop_node(name, signal.SIGTERM)
        result = network.run_hearth("fsck", "mirror", "--config", network.get_config_path(name))
        if result.returncode:
            problems.append(f"{name}: status {result.returncode}: {' '.join(result.stdout.split())}")
    return not problems, f"fsck failed for {len(problems)} healthy mirrors: {problems[:1]}"


base.run_case(check_case)
