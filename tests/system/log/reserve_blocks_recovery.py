#!/usr/bin/env python3
# CI: required
# Promise: O1, O6; docs/recovery.md: "A replica crashed, or lost power: Start it."
# Trigger: the 100 MiB disks of two followers have 10 MiB free, which is below half the reserve (1 GiB, or a quarter of the disk).
#   A source of 1 kB is published. Those two restart, one at a time, and then a third replica restarts.
# Expected: all recover, because the source fits 10,000 times.
# Got: recovery must copy every blob, and the reserve refuses each copy. The two never recover.
# CONTROL=1 leaves 40 MiB free.
import os
import shutil

from log_devnet import IS_CONTROL, run_case, wait_until
from log_replicas import mount_disk, start_log, start_replicas, unmount_disks


def check_promise(devnet):
    replicas = start_log(devnet)
    leader = devnet.find_leader()
    followers = [replica for replica in replicas if replica is not leader]
    try:
        for replica in followers[:2]:
            replica.stop_process()
            mount_disk(replica, "100m")
            replica.start_process()
            devnet.wait_for_health()
            with open(replica.data_directory / "filler", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(replica.data_directory).free - ((40 if IS_CONTROL else 10) << 20))
        devnet.publish_package("small", source_bytes=1000)
        devnet.wait_for_health()
        for replica in followers[:3]:
            replica.stop_process()
            start_replicas([replica])
            wait_until(replica.is_healthy, 15)
        unhealthy = [replica for replica in replicas if not replica.is_healthy()]
        print(*[replica.read_log_tail() for replica in unhealthy[:1]])
        return not unhealthy, f"unhealthy after a restart: {[(each.replica_id, each.get_status().get('waiting_for')) for each in unhealthy]}"
    finally:
        unmount_disks(replicas)


run_case(check_promise)
