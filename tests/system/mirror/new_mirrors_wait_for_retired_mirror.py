#!/usr/bin/env python3
"""Promise: M8, and docs/blobs.md: a mirror "does not wait for a silent removed mirror once all mirrors of a later list [...]
have completed their handovers, nor for one that was removed under 4ae497b".

Trigger: 4ae497b evicts a release, and a mirror is removed and retired. After the upgrade, the other two complete their
handovers. An amendment replaces them by two new mirrors, which then start. The two that it removes keep running.
CONTROL=1 starts the new mirrors before that amendment.
Expected: the new mirrors answer /health with 200.
Seen: they answer 503 and name the retired mirror. The wait has no timeout.
Cause: hearth-mirror/src/repair/handover.rs, `sync_handover_progress`, asks only the listed mirrors for `common_sequence`.
"""

import os
import signal
import time

import mirror_devnet as base
import mirror_history as history

PORTS = (7698, 7699)


def add_mirrors(network):
    return [network.add_node("mirror", port, url=f"http://127.0.0.1:{port}", trust_file=network.trust_file, max_bound_bytes=1_000_000) for port in PORTS]


def check_case(network):
    network.binary = os.environ["HEARTH_4AE497B"]
    network.start_network("--operators", 3)
    *listed_mirrors, retired_mirror = mirrors = network.list_nodes("mirror")
    history.create_last_copies(network, mirrors)
    network.amend_mirror_urls([network.urls[name] for name in listed_mirrors])
    time.sleep(3)
    history.restart_network(network, "hearth")
    time.sleep(5)
    network.wait_for_health(listed_mirrors)
    network.stop_node(retired_mirror, signal.SIGTERM)
    if base.IS_CONTROL:
        new_mirrors = add_mirrors(network)
        network.wait_for_health(new_mirrors)
    network.amend_mirror_urls([f"http://127.0.0.1:{port}" for port in PORTS])
    if not base.IS_CONTROL:
        new_mirrors = add_mirrors(network)
    time.sleep(5)
    is_healthy = base.wait_until(lambda: all(network.get_health(name)[0] == 200 for name in new_mirrors), 75)
    return is_healthy, f"the retired mirror is {network.urls[retired_mirror]}; /health: {[network.get_health(name) for name in new_mirrors]}"


base.run_case(check_case)
