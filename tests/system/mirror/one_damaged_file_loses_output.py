#!/usr/bin/env python3
# Promises M5, M6 and M7: accepted outputs survive the damage of one copy, and an evicted output returns on request.
# Trigger: two mirrors evict an output, and one bit of the primary's file flips. The sealed recipe records the size of the
# build's file system, which has changed since, so no rebuild restores it.
# Expected: the old release installs.
# Got: the damaged file was the only copy, and the accepted output is lost permanently.
# CONTROL=1 keeps the default max_bound_bytes, so nothing is evicted.
import os

import mirror_devnet as base
from mirror_history import check_old_release, create_last_copies


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    sequence, blob_ids = create_last_copies(network, [] if base.IS_CONTROL else mirrors)
    blob_id = min(blob_ids)
    with open(network.get_blob_path(network.list_holders(blob_id)[0], blob_id), "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 1000)[0] ^ 1]), 1000)
    # A mirror serves a deleted blob from its memory cache for up to 30 s.
    network.restart_nodes(mirrors)
    return check_old_release(network, sequence, blob_ids, mirrors)


base.run_case(check_case)
