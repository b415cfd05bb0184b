#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O23, docs/history.md ("The blobs that were copied back within 10 s take at most half of the free space").
# Trigger: a replica with a disk of 128 MiB has offloaded 6 sources of 32 MiB, which are stored in under 1 MiB each. A client reads them.
# Expected: it gets all within 20 s.
# Got: the limit counts uncompressed sizes, so the replica serves one source every 10 s, with the disk almost empty.
# CONTROL=1 gives the replica a disk of 1 GiB.
import time

import log_replicas as log
from recovery_blob_store import create_directory_store, list_blob_ids, write_source_packages

SOURCE_COUNT, SOURCE_BYTES = 6, 32 << 20


def check_reads(devnet, replica):
    replica.stop_process()
    log.mount_disk(replica, "1g" if log.IS_CONTROL else "128m")
    store = create_directory_store(devnet, replica, 0)
    replica.start_process()
    devnet.wait_for_health()
    earlier_ids = set.union(*(list_blob_ids(each.data_directory) for each in devnet.replicas))
    collection = write_source_packages(devnet, "package", SOURCE_COUNT, 1024)
    for path in collection.glob("sources/*/data"):
        path.write_bytes(path.read_bytes() * (SOURCE_BYTES // 1024))
    devnet.run_hearth("publish", collection, "--channel", "staging")
    blob_ids = set.union(*(list_blob_ids(each.data_directory) for each in devnet.replicas)) - earlier_ids
    has_offloaded = log.wait_until(lambda: blob_ids <= list_blob_ids(store, "*/blobs/*/*") and not list_blob_ids(replica.data_directory), 60)
    log.require(has_offloaded, "the replica has not offloaded its sources")
    start_time, stored_bytes = time.monotonic(), 0
    for blob_id in blob_ids:
        url = f"{replica.url}/blobs/{blob_id[:2]}/{blob_id}"
        log.require(log.wait_until(lambda url=url: log.send_request(url)[0] == 200, 60), f"{url} is not served")
        stored_bytes += len(log.send_request(url)[1])
    seconds = time.monotonic() - start_time
    return seconds < 20, f"{len(blob_ids)} sources, stored in {stored_bytes >> 10} KiB, took {seconds:.1f} s"


def check_promise(devnet):
    replica = log.start_log(devnet)[-1]
    try:
        return check_reads(devnet, replica)
    finally:
        log.unmount_disks([replica])


log.run_case(check_promise)
