#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O8 (a replacement joins), O23 (with `blob_store`, a replica keeps only `max_local_blob_bytes` on its disk).
# Trigger: plain use. Every replica has a disk of 96 MiB, its own `blob_store` and `max_local_blob_bytes` of 8 MiB. The log has 120 MiB
#   of sources. One replica is replaced by a new one with the same disk and settings, and so with an empty store.
# Expected: the new replica moves the sources to its store while it copies them, and becomes a voter.
# Got: it offloads nothing before it has applied the `Rules` leaf, and applies nothing before it has copied every source. It fills its
#   disk and never recovers.
# CONTROL=1 gives the new replica a disk that holds every source.
import log_replicas as log
from recovery_blob_store import *

DISK_SIZE, MAX_LOCAL_BYTES = "96m", 8 << 20
RELEASE_COUNT, PACKAGE_COUNT, SOURCE_BYTES = 3, 10, 4 << 20
TIMEOUT_SECONDS = 100


def check_replacement(devnet):
    replicas = log.start_log(devnet)

    def configure_replica(replica):
        log.mount_disk(replica, DISK_SIZE)
        create_directory_store(devnet, replica, MAX_LOCAL_BYTES)

    restart_replicas(devnet, configure_replica)
    for index in range(RELEASE_COUNT):
        devnet.run_hearth("publish", write_source_packages(devnet, f"release{index}-", PACKAGE_COUNT, SOURCE_BYTES), "--channel", "staging")
        stub_count = (index + 1) * PACKAGE_COUNT - 2
        has_offloaded = log.wait_until(lambda: all(len(list_stub_ids(each)) >= stub_count for each in replicas), 60)
        log.require(has_offloaded, "the founders did not offload their sources")
    source_ids = list_stub_ids(replicas[0]) | list_blob_ids(replicas[0].data_directory)
    new, keys = devnet.create_replica()
    mount_empty_disk(new, "512m" if log.IS_CONTROL else DISK_SIZE)
    store = create_directory_store(devnet, new, MAX_LOCAL_BYTES)
    new.start_process()
    devnet.submit_replacement(replicas[-1], new, keys)
    is_voter = log.wait_until(lambda: new.is_healthy() and new.replica_id in new.get_status().get("voter_ids", []), TIMEOUT_SECONDS)
    counts = f"{len(list_blob_ids(new.data_directory))} of {len(source_ids)} sources on its disk, {len(list_blob_ids(store, '*/blobs/*/*'))} in its store"
    if is_voter:
        return True, f"the new replica is a voter, with {counts}"
    return False, f"after {TIMEOUT_SECONDS} s the new replica is no voter, with {counts}: {new.read_log_tail()[:300]}"


def check_promise(devnet):
    try:
        return check_replacement(devnet)
    finally:
        log.unmount_disks(devnet.list_nodes("log"))


log.run_case(check_promise)
