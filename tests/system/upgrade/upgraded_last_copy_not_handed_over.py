#!/usr/bin/env python3
# Promises M7 and O10, and docs/blobs.md: a removed mirror can be stopped once every listed one answers /health with 200.
# Trigger: under 4ae497b, two mirrors with a small max_bound_bytes evict a release that the third keeps. After the upgrade,
# an amendment removes the third, which runs until both others are healthy. There is no fault. The sealed recipes record the
# size of the build's file system, which has changed since, so no rebuild restores them.
# Expected: the listed mirrors copy the last copies, and the old release installs.
# Got: they copy nothing and are healthy at once. The outputs are lost permanently.
# CONTROL=1 runs the current binary from the start.
import os
import signal
import time

import mirror_devnet as base
from mirror_history import check_old_release, create_last_copies, restart_network


def check_case(network):
    network.binary = "hearth" if base.IS_CONTROL else os.environ["HEARTH_4AE497B"]
    network.start_network("--operators", 3)
    *listed, removed = network.list_nodes("mirror")
    sequence, blob_ids = create_last_copies(network, listed)
    restart_network(network, "hearth")
    base.require(blob_ids <= network.list_blob_ids(removed), f"{removed} lacks an output")
    network.amend_mirror_urls([network.urls[name] for name in listed])
    time.sleep(15)
    network.wait_for_health(listed, 120)
    network.stop_node(removed, signal.SIGTERM)
    return check_old_release(network, sequence, blob_ids, listed)


base.run_case(check_case)
