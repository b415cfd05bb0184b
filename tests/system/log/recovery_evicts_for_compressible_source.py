#!/usr/bin/env python3
# CI: required
# Promise: O6; history.md: a replica recovers while its store is down or hangs.
# Trigger: a replica loses its disk of 96 MiB. The log has 50 MB of small sources, and four of 70 MiB that compress to almost nothing.
#   All fit on that disk. Its new `blob_store` answers in 300 ms.
# Expected: it rejoins within 60 s.
# Got: it moves sources to the store until a large one's uncompressed size fits, and casts no vote meanwhile.
# CONTROL=1 uses a store without latency.
import shutil
import time

import log_replicas as log
from recovery_blob_store import list_stub_ids, mount_empty_disk, set_blob_store, write_source_packages
from recovery_s3_server import start_s3_server


def check_promise(devnet):
    store = start_s3_server()
    replica = log.start_grown_log(devnet, 3)[-1]
    devnet.run_hearth("init", "--trust-file", devnet.directory / "trust.toml", "--channel", "stable")
    write_source_packages(devnet, "package", 500, 95_000)
    collection = write_source_packages(devnet, "text", 4, 1)
    for index in range(4):
        (collection / f"sources/text{index}/data").write_bytes(bytes([index]) * (70 << 20))
    devnet.run_hearth("publish", collection, "--channel", "stable")
    replica.stop_process()
    shutil.rmtree(replica.data_directory)
    mount_empty_disk(replica, "96m")
    try:
        store.latency_seconds = 0 if log.IS_CONTROL else 0.3
        set_blob_store(replica, "s3://hearth/store", 4 << 20)
        start_time = time.monotonic()
        replica.start_process()
        has_rejoined = bool(log.wait_until(lambda: replica.get_status().get("role") in ("follower", "leader") and replica.is_healthy(), 60))
        return has_rejoined, (
            f"the replica has rejoined after {time.monotonic() - start_time:.0f} s: {has_rejoined}; it has {len(list_stub_ids(replica))} stubs; "
            f"/health answers {log.send_request(replica.url + '/health')}"
        )
    finally:
        log.unmount_disks([replica])


log.run_case(check_promise)
