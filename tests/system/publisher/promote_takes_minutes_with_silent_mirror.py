#!/usr/bin/env python3
# CI: required
"""Promise: U4, and docs/maintainers.md: `promote` "waits up to 20 s" for a rebuild.

Trigger: no mirror has a library of `staging` with 100 dependents, the builders are down, and one mirror of three is paused.
Expected: `promote` exits 3 within 60 s.
Seen: it prints nothing for 2 s for each dependent, up to 1,000 of them.
CONTROL=1 pauses no mirror.
"""

import os
import signal
import time

import mirror_devnet as base
from mirror_losses import delete_outputs, get_package


def check_case(network):
    network.start_network("--operators", 3)
    tools = "".join(base.format_synthetic_package(f"tool-{index}", 1, 100, 'runtime_dependencies = ["library"]') for index in range(100))
    for channel, version in [("stable", 1), ("staging", 2)]:
        network.publish_release(base.format_synthetic_package("library", version, 300_000 + version) + tools, "--strict", channel=channel)
    delete_outputs(network, [get_package(network, "library", "staging")["output"]["id"]])
    for name in network.list_nodes("builder"):
        network.stop_node(name)
    if not base.IS_CONTROL:
        os.kill(network.pids["mirror-2"], signal.SIGSTOP)
    start_time = time.monotonic()
    result = network.run_hearth("promote", "staging", "stable", timeout_seconds=60)
    return result.returncode == 3, f"promote exits {result.returncode} after {time.monotonic() - start_time:.0f} s"


base.run_case(check_case)
