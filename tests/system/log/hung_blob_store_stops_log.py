#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O24 (while the store is down, a replica only cannot serve its offloaded blobs), O1.
# Trigger: each replica's `blob_store` is a directory on one network mount. Two followers are paused while 100 sources are published and
#   offloaded. The mount then hangs, as a hard NFS mount does without its server, and they resume. One follower takes twice as long.
# Expected: the log acknowledges appends throughout.
# Got: each follower asks its peers for those blobs every few seconds. Each request leaves 64 threads of a peer blocked in `stat`, until
#   its pool of 512 is exhausted and it can no longer apply an entry.
# CONTROL=1 makes the mount fail with ENOTCONN instead. The script needs /dev/fuse.
import os
import subprocess
import time

import log_replicas as log
from recovery_blob_store import *

SOURCE_COUNT, OBSERVATION_SECONDS, APPEND_TIMEOUT_SECONDS = 100, 120, 30


def count_threads(replica):
    return len(os.listdir(f"/proc/{replica.pid}/task"))


def check_promise(devnet):
    replicas = log.start_log(devnet)
    mount_point = devnet.work_directory / "mount"

    def configure_replica(replica):
        (mount_point / str(replica.replica_id)).mkdir(parents=True)
        set_blob_store(replica, mount_point / str(replica.replica_id), 0)

    restart_replicas(devnet, configure_replica)
    publisher = log.Publisher(devnet)
    leader = devnet.find_leader()
    followers = [each for each in replicas if each is not leader][:2]
    others = [each for each in replicas if each not in followers]
    log.cut_off_replicas(followers)
    devnet.run_hearth("publish", write_source_packages(devnet, "package", SOURCE_COUNT, 1000), "--channel", "staging")
    has_offloaded = log.wait_until(lambda: all(len(list_stub_ids(each)) >= SOURCE_COUNT and not list_blob_ids(each.data_directory) for each in others), 90)
    log.require(has_offloaded, "the replicas did not offload their sources")

    # No process reads this descriptor, so every request to the mount blocks until it is closed.
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        subprocess.run(["mount", "-i", "-n", "-t", "fuse", "-o", options, "store", mount_point], pass_fds=[device.fileno()], check=True)
        try:
            if log.IS_CONTROL:
                device.close()
            log.reconnect_replicas(followers)
            start_time, append_count = time.monotonic(), 0
            while (elapsed_seconds := time.monotonic() - start_time) < OBSERVATION_SECONDS:
                submission = publisher.sign_advisory("stable", "package", str(append_count), True)
                if not log.wait_until(lambda: any(log.append_submissions(each, [submission], 2)[1] for each in replicas), APPEND_TIMEOUT_SECONDS):
                    return False, (
                        f"{elapsed_seconds:.0f} s into the outage of the store, no replica acknowledged an append for {APPEND_TIMEOUT_SECONDS} s; "
                        f"threads of each replica: {list(map(count_threads, replicas))}; healthy: {[each.is_healthy() for each in replicas]}"
                    )
                append_count += 1
                time.sleep(1)
            return True, f"{append_count} appends were acknowledged in {OBSERVATION_SECONDS} s; threads of each replica: {list(map(count_threads, replicas))}"
        finally:
            device.close()
            subprocess.run(["umount", "--lazy", "--no-canonicalize", mount_point])


log.run_case(check_promise)
