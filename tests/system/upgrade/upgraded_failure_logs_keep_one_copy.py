#!/usr/bin/env python3
"""Promise: M15, each operator's first failure log has three copies while there is space.

Trigger: builds fail under f65d1ca, and the network is upgraded to 4ae497b and then to this version. The builders no longer
hold the logs, and one mirror loses its disk. CONTROL=1 runs the builds under 4ae497b.
Expected: `hearth logs` prints every log.
Seen: each log still has one copy after both upgrades, with /health at 200, and the lost disk's logs are gone.
Cause: hearth-mirror/src/follower/mod.rs, `apply_page`, derives retentions only from the saved position of blobs.redb on.
That table survives both upgrades, so the logs stay unbound uploads.
"""

import os
import time

import mirror_history as history
base = history.base
PACKAGE_NAMES = [f"broken-{index}" for index in range(6)]


def list_unavailable_logs(network):
    return [name for name in PACKAGE_NAMES if f"error in {name}" not in network.run_hearth("logs", name, timeout_seconds=15).stdout]


def check_case(network):
    network.binary = os.environ["HEARTH_4AE497B" if base.IS_CONTROL else "HEARTH_F65D1CA"]
    network.start_network("--operators", 4)
    network.write_root_package()
    network.publish_release("".join(base.format_command_package(name, 1, f"echo error in {name}; exit 1") for name in PACKAGE_NAMES))
    for binary in (os.environ["HEARTH_4AE497B"], "hearth"):
        time.sleep(4)
        history.restart_network(network, binary)
    time.sleep(15)
    base.require(not list_unavailable_logs(network), "a log is unavailable before the loss of the disk")
    mirrors = network.list_nodes("mirror")
    base.log_message("blobs on each mirror:", [len(network.list_blob_ids(name)) for name in mirrors])
    network.restart_nodes(network.list_nodes("builder"), should_wipe=True)
    network.restart_nodes([max(mirrors, key=lambda name: len(network.list_blob_ids(name)))], should_wipe=True)
    network.wait_for_health(mirrors, 60)
    names = list_unavailable_logs(network)
    return not names, f"{len(names)} of {len(PACKAGE_NAMES)} failure logs are unavailable after the loss of one mirror's disk"


base.run_case(check_case)
