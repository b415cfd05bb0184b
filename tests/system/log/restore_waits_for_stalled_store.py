#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O24, docs/history.md (a replica recovers while its store is down or hangs, and keeps its blobs on the disk).
# Trigger: a replica is restored on a disk with ample space. Its new, empty `blob_store` answers reads, and no write.
# Expected: `restore` exits 0 within 60 s, with the blobs on the disk.
# Got: it waits for the upload of each blob beyond `max_local_blob_bytes`, one at a time, and never gives the store up.
# CONTROL=1 lets the store answer writes.
import shutil
import time

import log_replicas as log
from recovery_blob_store import set_blob_store, write_source_packages
from recovery_s3_server import RequestHandler, start_s3_server


def check_promise(devnet):
    start_s3_server()
    replica, backup = log.start_log(devnet)[0], devnet.work_directory / "backup"
    devnet.run_hearth("publish", write_source_packages(devnet, "package", 20, 10_000), "--channel", "staging")
    backup.mkdir()
    devnet.run_hearth("replica", "backup", backup, "--config", replica.config_path)
    log.stop_replicas(devnet.replicas)
    shutil.rmtree(replica.data_directory)
    set_blob_store(replica, "s3://hearth/store", 0)
    if not log.IS_CONTROL:
        RequestHandler.do_PUT = lambda _: time.sleep(600)
    start_time = time.monotonic()
    result = devnet.run_hearth("replica", "restore", backup, "--config", replica.config_path, check=False, timeout_seconds=60)
    return result.returncode == 0, f"restore exits {result.returncode} after {time.monotonic() - start_time:.0f} s: {log.format_output(result)[:200]}"


log.run_case(check_promise)
