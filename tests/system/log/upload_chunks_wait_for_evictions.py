#!/usr/bin/env python3
# CI: required
# Promise: L20 (each channel keeps its share of half the reserve), O24.
# Trigger: the replicas' disks have 80 MiB above the reserve, and a new `blob_store` answers in 100 ms.
#   While 400 sources of 50 kB move there, a source of 64 MiB is published. It fits above the reserve.
# Expected: `publish` exits 0 within 10 s.
# Got: the received chunks count twice, so each later chunk waits 3 s for evictions.
# CONTROL=1 uses a store without latency.
import os
import time

import log_replicas as log
from recovery_blob_store import list_stub_ids, restart_replicas, set_blob_store, write_source_packages
from recovery_s3_server import start_s3_server

DISK_BYTES = 256 << 20


def check_publication(devnet):
    store = start_s3_server()
    replicas = log.start_grown_log(devnet, 3)
    devnet.run_hearth("init", "--trust-file", devnet.directory / "trust.toml", "--channel", "stable")
    devnet.run_hearth("publish", write_source_packages(devnet, "old", 400, 50_000), "--channel", "stable")
    store.latency_seconds = 0 if log.IS_CONTROL else 0.1

    def configure_replica(replica):
        log.mount_disk(replica, DISK_BYTES)
        status = os.statvfs(replica.data_directory)
        with open(replica.data_directory / "filler", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize - DISK_BYTES // 4 - (80 << 20))
        set_blob_store(replica, f"s3://hearth/replica-{replica.replica_id}", 1 << 20)

    restart_replicas(devnet, configure_replica)
    log.require(log.wait_until(lambda: all(map(list_stub_ids, replicas)), 30), "a replica does not offload")
    start_time = time.monotonic()
    result = devnet.run_hearth("publish", write_source_packages(devnet, "new", 1, 64 << 20), "--channel", "stable", check=False, timeout_seconds=30)
    return result.returncode == 0 and time.monotonic() - start_time < 10, f"publish exits {result.returncode} after {time.monotonic() - start_time:.0f} s: {log.format_output(result)[:500]}"


def check_promise(devnet):
    try:
        return check_publication(devnet)
    finally:
        log.unmount_disks(devnet.list_nodes("log"))


log.run_case(check_promise)
