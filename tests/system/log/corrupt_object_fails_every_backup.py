#!/usr/bin/env python3
# CI: required
# Promise: O22 and docs/history.md (a backup fails only if a blob has no intact copy), O23 (a corrupt object is copied from a peer).
# Trigger: one bit is flipped in an object of a running replica's `blob_store`. Its four peers have intact copies. The replica is backed up.
# Expected: the replica copies the blob from a peer and the backup succeeds, as with a corrupt file on the replica's disk.
# Got: the backup waits 90 s for a repair that nothing starts, and fails. So does each later one, until the scrub after 30 days.
# CONTROL=1 flips no bit.
import signal

import log_replicas as log
from recovery_blob_store import *


def check_promise(devnet):
    replica, backup = log.start_log(devnet)[-1], devnet.work_directory / "backup"
    backup.mkdir()
    replica.stop_process(signal.SIGTERM)
    store = create_directory_store(devnet, replica, 0)
    replica.start_process()
    devnet.wait_for_health()
    devnet.publish_package("tool", source_bytes=100_000)
    blob_ids = set.union(*(list_blob_ids(each.data_directory) for each in devnet.replicas))
    log.require(log.wait_until(lambda: list_stub_ids(replica) == blob_ids and not list_blob_ids(replica.data_directory), 60), "the replica did not offload its sources")
    if not log.IS_CONTROL:
        path = min(store.glob("*/blobs/*/*"), key=lambda path: path.stat().st_size)
        log.flip_bit(path, path.stat().st_size // 2)
    result = devnet.run_hearth("replica", "backup", backup, "--config", replica.config_path, check=False, timeout_seconds=150)
    return result.returncode == 0, f"the backup exits {result.returncode}: {log.format_output(result)}"


log.run_case(check_promise)
