#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O23 (a request for an offloaded blob copies it back), L9.
# Trigger: a replica with a disk of 128 MiB has offloaded 30 sources of 10 kB and one of 48 MiB. One client reads a small source
#   every 4 s. Another asks for the large one, which fits on the disk above the reserve.
# Expected: the large source is served within 60 s.
# Got: a blob of more than half of the free space is admitted only after 10 s without any other download. Every request gets 202.
# CONTROL=1 reads no small source meanwhile.
import itertools
import shutil
import threading
import time

import log_replicas as log
from recovery_blob_store import create_directory_store, list_blob_ids, write_source_packages

LARGE_SOURCE_BYTES, SMALL_SOURCE_COUNT, READ_INTERVAL_SECONDS = 48 << 20, 30, 4


def read_blob(replica, blob_id):
    return log.send_request(f"{replica.url}/blobs/{blob_id[:2]}/{blob_id}")[0]


def read_small_blobs(replica, blob_ids):
    for blob_id in itertools.islice(blob_ids, SMALL_SOURCE_COUNT):
        read_blob(replica, blob_id)
        time.sleep(READ_INTERVAL_SECONDS)


def check_read(devnet, replica):
    replica.stop_process()
    log.mount_disk(replica, "128m")
    store = create_directory_store(devnet, replica, 0)
    replica.start_process()
    devnet.wait_for_health()
    write_source_packages(devnet, "small", SMALL_SOURCE_COUNT, 10_000)
    devnet.run_hearth("publish", write_source_packages(devnet, "large", 1, LARGE_SOURCE_BYTES), "--channel", "staging")
    expected_ids = set.union(*(list_blob_ids(each.data_directory) for each in devnet.replicas))
    has_offloaded = log.wait_until(lambda: expected_ids <= list_blob_ids(store, "*/blobs/*/*") and not list_blob_ids(replica.data_directory), 60)
    log.require(has_offloaded, "the replica has not offloaded its sources")
    *small_ids, large_id = (path.name for path in sorted(store.glob("*/blobs/*/*"), key=lambda path: path.stat().st_size))
    if not log.IS_CONTROL:
        threading.Thread(target=read_small_blobs, args=(replica, small_ids), daemon=True).start()
    time.sleep(1)
    start_time = time.monotonic()
    is_served = log.wait_until(lambda: read_blob(replica, large_id) == 200, 60, 0.5)
    free_mib = shutil.disk_usage(replica.data_directory).free >> 20
    return is_served, f"after {time.monotonic() - start_time:.0f} s the large source gets {read_blob(replica, large_id)}, with {free_mib} MiB free"


def check_promise(devnet):
    replica = log.start_log(devnet)[-1]
    try:
        return check_read(devnet, replica)
    finally:
        log.unmount_disks([replica])


log.run_case(check_promise)
