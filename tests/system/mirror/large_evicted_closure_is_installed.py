#!/usr/bin/env python3
"""Promise: M7. An evicted output returns on request.

Trigger: a client installs 100 evicted outputs of 600 kB, which no builder has kept. It requests four at a time.
Expected: one install succeeds.
CONTROL=1 evicts nothing.
"""

import json
import time

import mirror_devnet as base

NAMES = [f"library-{index}" for index in range(100)]


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    recipes = [base.format_synthetic_package(name, 1, 600_000) for name in NAMES]
    network.publish_release("".join(recipes) + base.format_synthetic_package("tool", 1, 1000, f"runtime_dependencies = {json.dumps(NAMES)}"))
    sequence, blob_ids = network.get_latest_sequence(), network.install_in_new_home("tool").blob_ids
    network.publish_release(base.format_synthetic_package("tool", 2))
    if not base.IS_CONTROL:
        network.restart_nodes(mirrors, max_bound_bytes=1)
        base.require(base.wait_until(lambda: not any(map(network.list_holders, blob_ids)), 90), "no eviction")
    network.wait_for_health(mirrors)
    start_time = time.monotonic()
    result = network.install_in_new_home("tool", "--release", sequence, timeout_seconds=400)
    return result.returncode == 0, f"install exits {result.returncode} after {time.monotonic() - start_time:.0f} s: {base.get_last_line(result)}"


base.run_case(check_case)
