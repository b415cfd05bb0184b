#!/usr/bin/env python3
# CI: required
# Promise: O1, L9, L14; docs/recovery.md: a source beyond the free space "gets 507", and a crashed replica only needs a start.
# Trigger: replicas 2 to 5 have disks of 40 MiB, and replica 1 a larger one. The publication of a source of 31 MiB fails,
#   but replica 1 has stored it. Later all replicas restart.
# Expected: the log returns. No entry refers to the refused source.
# Got: replicas 2 to 5 must copy that blob to recover, and their reserve refuses it. The log stays down.
# CONTROL=1 publishes 3 MiB.
from log_devnet import IS_CONTROL, run_case, wait_until
from log_replicas import mount_disk, start_log, start_replicas, stop_replicas, unmount_disks


def check_promise(devnet):
    replicas = start_log(devnet)
    try:
        stop_replicas(replicas)
        for replica in replicas[1:]:
            mount_disk(replica, "40m")
        start_replicas(replicas)
        devnet.wait_for_health()
        result = devnet.publish_package("large", source_bytes=(3 if IS_CONTROL else 31) << 20, check=False)
        print(result.stderr[-300:])
        devnet.wait_for_health()
        stop_replicas(replicas)
        start_replicas(replicas)
        has_returned = bool(wait_until(lambda: all(replica.is_healthy() for replica in replicas), 30))
        print(replicas[1].read_log_tail())
        return has_returned, (
            f"publish exits {result.returncode}; after a restart {sum(each.is_healthy() for each in replicas)} of 5 replicas are healthy; "
            f"replica 2 waits for {replicas[1].get_status().get('waiting_for')}"
        )
    finally:
        unmount_disks(replicas)


run_case(check_promise)
