#!/usr/bin/env python3
# Promises M5, M7 and M8, and docs/blobs.md: "Keep a removed mirror running until every listed one has read the amendment
# and answers /health with 200."
# Trigger: an amendment removes one mirror of three. It has the last copies of evicted outputs, and does not answer for
# 70 s (SIGSTOP here; a partition is equivalent). The operator stops it once both listed mirrors answer /health with 200.
# The sealed recipes record the size of the build's file system, which has changed since, so no rebuild restores them.
# Expected: /health fails until the last copies have been copied, and the old release installs.
# Got: /health is 200 although the removed mirror never answered, and its outputs are lost permanently.
# CONTROL=1 does not pause the removed mirror.
import os
import signal
import time

import mirror_devnet as base
from mirror_history import check_old_release, create_last_copies, delete_copies


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    sequence, blob_ids = create_last_copies(network, mirrors)
    removed = max(mirrors, key=lambda name: len(network.list_blob_ids(name) & blob_ids))
    listed = [name for name in mirrors if name != removed]
    if not base.IS_CONTROL:
        os.kill(network.pids[removed], signal.SIGSTOP)
    delete_copies(network, listed, blob_ids & network.list_blob_ids(removed))
    network.amend_mirror_urls([network.urls[name] for name in listed])
    time.sleep(10)
    base.log_message("10 s after the amendment:", [network.get_health(name) for name in listed])
    if not base.wait_until(lambda: all(network.get_health(name)[0] == 200 for name in listed), 120):
        os.kill(network.pids[removed], signal.SIGCONT)
        network.wait_for_health(listed, 90)
    base.log_message("every listed mirror is healthy; stopping", removed)
    network.stop_node(removed)
    return check_old_release(network, sequence, blob_ids, listed)


base.run_case(check_case)
