#!/usr/bin/env python3
# CI: required
# Promise: O6, O23. A short form of new_replica_never_offloads.
# Trigger: the log has 60 MiB of sources. One replica loses its disk, and gets one of 48 MiB and an empty `blob_store`.
# Expected: it recovers, and holds every source on that disk or in the store.
import shutil

import log_replicas as log
from recovery_blob_store import create_directory_store, list_blob_ids, mount_empty_disk, write_source_packages


def check_promise(devnet):
    *peers, replica = log.start_log(devnet)
    replica.stop_process()
    devnet.run_hearth("publish", write_source_packages(devnet, "package", 15, 4 << 20), "--channel", "staging")
    expected_ids = set.union(*(list_blob_ids(each.data_directory) for each in peers))
    shutil.rmtree(replica.data_directory)
    mount_empty_disk(replica, "48m")
    try:
        store = create_directory_store(devnet, replica, 4 << 20)
        replica.start_process()
        has_recovered = bool(
            log.wait_until(lambda: replica.is_healthy() and expected_ids <= list_blob_ids(replica.data_directory) | list_blob_ids(store, "*/blobs/*/*"), 60)
        )
        return has_recovered, f"the replica is healthy and holds every source: {has_recovered}"
    finally:
        log.unmount_disks([replica])


log.run_case(check_promise)
