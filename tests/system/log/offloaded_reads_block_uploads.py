#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: L9 (a flood delays only its own kind of request), O23 (a replica keeps only `max_local_blob_bytes` on its disk).
# Trigger: every replica has a disk of 96 MiB, a `blob_store` and `max_local_blob_bytes` of 8 MiB, and the log has 120 MiB of sources.
#   One anonymous client for each replica reads those in a loop, one at a time. A new source of 24 MiB is published meanwhile.
# Expected: `publish` exits 0.
# Got: each read copies a blob to the disk for at least 10 s, with no limit but the reserve. The disks stay full, and the upload gets 507.
# CONTROL=1 reads only two of the sources.
import itertools
import threading
import time

import log_replicas as log
from recovery_blob_store import *

DISK_SIZE, MAX_LOCAL_BYTES, NEW_SOURCE_BYTES = "96m", 8 << 20, 24 << 20
RELEASE_COUNT, PACKAGE_COUNT, SOURCE_BYTES = 3, 10, 4 << 20
READ_SECONDS, READ_INTERVAL_SECONDS = 120, 0.1


def read_blobs(replica, blob_ids, stop):
    deadline = time.monotonic() + READ_SECONDS
    for blob_id in itertools.cycle(blob_ids):
        log.send_request(f"{replica.url}/blobs/{blob_id[:2]}/{blob_id}", headers={"Range": "bytes=0-99"})
        if stop.wait(READ_INTERVAL_SECONDS) or time.monotonic() > deadline:
            return


def check_publication(devnet):
    replicas = log.start_log(devnet)

    def configure_replica(replica):
        log.mount_disk(replica, DISK_SIZE)
        create_directory_store(devnet, replica, MAX_LOCAL_BYTES)

    restart_replicas(devnet, configure_replica)
    for index in range(RELEASE_COUNT):
        devnet.run_hearth("publish", write_source_packages(devnet, f"release{index}-", PACKAGE_COUNT, SOURCE_BYTES), "--channel", "staging")
        stub_count = (index + 1) * PACKAGE_COUNT - 2
        log.require(log.wait_until(lambda: all(len(list_stub_ids(each)) >= stub_count for each in replicas), 60), "the replicas did not offload their sources")
    blob_ids, stop = sorted(list_stub_ids(replicas[0]))[: 2 if log.IS_CONTROL else None], threading.Event()
    for replica in replicas:
        threading.Thread(target=read_blobs, args=(replica, blob_ids, stop), daemon=True).start()
    time.sleep(5)
    start_time = time.monotonic()
    result = devnet.run_hearth("publish", write_source_packages(devnet, "new", 1, NEW_SOURCE_BYTES), "--channel", "staging", check=False, timeout_seconds=90)
    local_counts = [len(list_blob_ids(each.data_directory)) for each in replicas]
    stop.set()
    return result.returncode == 0, (
        f"publish exits {result.returncode} after {time.monotonic() - start_time:.0f} s, with {local_counts} sources on the disks: {log.format_output(result)[:300]}"
    )


def check_promise(devnet):
    try:
        return check_publication(devnet)
    finally:
        log.unmount_disks(devnet.list_nodes("log"))


log.run_case(check_promise)
