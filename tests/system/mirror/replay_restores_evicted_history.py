#!/usr/bin/env python3
# Promises M5 (`blobs.redb` can be deleted; three copies), M7 and O10.
# Trigger: three mirrors of 100 MB with default settings have evicted history under 4ae497b. After the upgrade, one mirror
# starts with an empty disk. DELETE_TABLES=1 instead deletes blobs.redb on each mirror in turn.
# Expected: the mirror keeps to max_bound_bytes, becomes healthy and stores later releases, as under 4ae497b.
# Got: it restores all evicted history from builders, never evicts it, and its disk stays full.
# CONTROL=1 restarts the nodes with 4ae497b.
import os
import signal
import subprocess
import time

import mirror_devnet as base
from mirror_history import check_new_releases, create_evicted_history


def check_case(network):
    create_evicted_history(network, not base.IS_CONTROL)
    should_delete_tables = bool(os.environ.get("DELETE_TABLES"))
    for name in network.list_nodes("mirror") if should_delete_tables else ["mirror-0"]:
        network.stop_node(name, signal.SIGTERM)
        if should_delete_tables:
            os.unlink(network.get_data_directory(name) + "/blobs.redb")
        else:
            subprocess.run(["find", network.get_data_directory(name), "-mindepth", "1", "-delete"], check=True)
        network.start_node(name)
        time.sleep(5)
    time.sleep(15)
    return check_new_releases(network)


base.run_case(check_case)
