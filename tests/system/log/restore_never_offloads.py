#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O22 (a complete backup can be restored), O23 (with `blob_store`, a replica keeps only `max_local_blob_bytes` on its disk).
# Trigger: a replica has a disk of 96 MiB, a `blob_store` and `max_local_blob_bytes` of 8 MiB. The log has 120 MiB of sources. The
#   replica is backed up, loses its disk and its store, and is restored on an equal disk with an empty store.
# Expected: `restore` writes the excess sources to the store and exits 0, and the replica rejoins.
# Got: it writes every source to the disk, and fails with ENOSPC each time.
# CONTROL=1 keeps the store.
import shutil

import log_replicas as log
from recovery_blob_store import *

DISK_SIZE, MAX_LOCAL_BYTES = "96m", 8 << 20
RELEASE_COUNT, PACKAGE_COUNT, SOURCE_BYTES = 3, 10, 4 << 20


def check_restore(devnet):
    replica, backup = log.start_log(devnet)[0], devnet.work_directory / "backup"
    backup.mkdir()
    replica.stop_process()
    log.mount_disk(replica, DISK_SIZE)
    store = create_directory_store(devnet, replica, MAX_LOCAL_BYTES)
    replica.start_process()
    devnet.wait_for_health()
    for index in range(RELEASE_COUNT):
        devnet.run_hearth("publish", write_source_packages(devnet, f"release{index}-", PACKAGE_COUNT, SOURCE_BYTES), "--channel", "staging")
        log.require(log.wait_until(lambda: len(list_stub_ids(replica)) >= (index + 1) * PACKAGE_COUNT - 2, 60), "the replica did not offload its sources")
    print(devnet.run_hearth("replica", "backup", backup, "--config", replica.config_path).stdout)
    replica.stop_process()
    log.unmount_disks([replica])
    mount_empty_disk(replica, DISK_SIZE)
    if not log.IS_CONTROL:
        shutil.rmtree(store)
        store.mkdir()
    for _ in range(2):
        result = devnet.run_hearth("replica", "restore", backup, "--config", replica.config_path, check=False)
        if result.returncode == 0:
            replica.start_process()
            is_healthy = bool(log.wait_until(replica.is_healthy, 60))
            return is_healthy, f"restore exits 0; the replica has rejoined: {is_healthy}"
    counts = f"{len(list_blob_ids(replica.data_directory))} sources on the disk and {len(list_blob_ids(store, '*/blobs/*/*'))} in the store"
    return False, f"restore exits {result.returncode} twice, with {counts}: {log.format_output(result)}"


def check_promise(devnet):
    try:
        return check_restore(devnet)
    finally:
        log.unmount_disks(devnet.list_nodes("log"))


log.run_case(check_promise)
