#!/usr/bin/env python3
# REGRESSION (works with 4ae497b). Promises M8 and O10.
# Trigger: under 4ae497b, the mirrors evict a superseded release, and one mirror is removed and shut down. Then the network
# is upgraded. There is no fault.
# Expected: the listed mirrors answer /health with 200 after the upgrade, as they did before it.
# Got: all of them answer 503, "waiting for blobs from removed mirrors". The wait has a timeout of one hour.
# CONTROL=1 restarts the network with 4ae497b.
import os
import signal
import time

import mirror_devnet as base
import mirror_history as history


def check_case(network):
    network.binary = os.environ["HEARTH_4AE497B"]
    network.start_network("--operators", 3)
    *listed, removed = mirrors = network.list_nodes("mirror")
    history.create_last_copies(network, mirrors)
    network.amend_mirror_urls([network.urls[name] for name in listed])
    time.sleep(3)
    network.stop_node(removed, signal.SIGTERM)
    del network.urls[removed]
    network.wait_for_health(listed)
    for name in reversed(network.urls):
        network.stop_node(name, signal.SIGTERM)
    network.binary = network.binary if base.IS_CONTROL else "hearth"
    for name in network.urls:
        network.start_node(name)
    network.wait_for_health(network.list_nodes("log"), 60)
    time.sleep(5)
    is_healthy = base.wait_until(lambda: all(network.get_health(name)[0] == 200 for name in listed), 75)
    return is_healthy, f"/health: {[network.get_health(name) for name in listed]}"


base.run_case(check_case)
