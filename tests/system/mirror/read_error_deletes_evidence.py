#!/usr/bin/env python3
"""Promise: M10, and a mirror serves what it had without the log.

Trigger: while the log is down, a mirror starts whose leaf file cannot be opened for 25 s. Later the file stays
unreadable while the log is up.
Expected: the mirror serves its evidence again once it is readable. The second time it rebuilds the files.
Seen: it deletes the evidence after the first error.
CONTROL=1 leaves the file readable.
"""

import os
import signal
import time

import mirror_devnet as base


def restart_with_unreadable_file(network, name, path, saved_path):
    network.stop_node(name, signal.SIGTERM)
    if not base.IS_CONTROL:
        os.rename(path, saved_path)
        os.symlink(path, path)
    network.start_node(name)


def check_case(network):
    network.start_network("--operators", 3)
    name, replicas = "mirror-0", network.list_nodes("log")
    path, saved_path = network.get_data_directory(name) + "/evidence/leaves", network.work_directory + "/leaves"
    expected_size = network.get_evidence_size(name)
    for replica in replicas:
        network.stop_node(replica, signal.SIGTERM)
    restart_with_unreadable_file(network, name, path, saved_path)
    time.sleep(25)
    if os.path.islink(path):
        os.rename(saved_path, path)
    is_kept = base.wait_until(lambda: network.get_evidence_size(name) >= expected_size, 60)
    for replica in replicas:
        network.start_node(replica)
    restart_with_unreadable_file(network, name, path, saved_path)
    is_rebuilt = base.wait_until(lambda: network.get_evidence_size(name) >= expected_size and network.get_health(name)[0] == 200, 90)
    return is_kept and is_rebuilt, f"kept without the log: {is_kept}; rebuilt with the log: {is_rebuilt}"


base.run_case(check_case)
