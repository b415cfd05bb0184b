#!/usr/bin/env python3
# Promise: L9, L14 (one channel's load delays only that channel).
# Trigger: the publisher of `staging` publishes ever smaller sources until the replicas' 40 MiB disks refuse them.
#   The replicas restart, and it tries again. The publisher of another channel then publishes a source of 500 kB.
# Expected: that source is published.
# Got: no replica stores it.
# CONTROL=1 leaves the disks empty.
import os
import re
import shutil

from log_devnet import IS_CONTROL, require, run_case
from log_replicas import mount_disk, start_log, start_replicas, stop_replicas, unmount_disks


def publish_source(devnet, byte_count, channel):
    shutil.rmtree(devnet.work_directory / "collection", ignore_errors=True)
    return devnet.publish_package("source", source_bytes=byte_count, channel=channel, check=False)


def check_promise(devnet):
    replicas, key_path = start_log(devnet), devnet.work_directory / "other.key"
    key = re.search("[0-9a-f]{64}", devnet.run_hearth("key", "generate", key_path).stdout)[0]
    charter, proposal = devnet.work_directory / "charter.toml", devnet.work_directory / "proposal"
    charter.write_text(devnet.run_hearth("network", "show").stdout.replace("[channels]\n", f'[channels]\nother = ["{key}"]\n'))
    devnet.run_hearth("network", "propose", charter, "--output", proposal)
    for curator_key in (devnet.directory / "keys").glob("curator*.key"):
        devnet.run_hearth("proposal", "sign", proposal, "--key", curator_key)
    devnet.run_hearth("proposal", "submit", proposal)
    try:
        stop_replicas(replicas)
        for replica in replicas:
            mount_disk(replica, "40m")
        for sizes in ([12_000_000, 2_000_000, 400_000], [400_000]):
            stop_replicas(replicas)
            start_replicas(replicas)
            devnet.wait_for_health()
            for size in [] if IS_CONTROL else sizes:
                require(any(publish_source(devnet, size, "staging").returncode for _ in range(40)), "the disks never fill")
        os.environ["HEARTH_PUBLISHER_KEY_FILE"] = str(key_path)
        result = publish_source(devnet, 500_000, "other")
        return result.returncode == 0, f"the other publisher's publish exits {result.returncode}: {result.stderr[-300:]}"
    finally:
        unmount_disks(replicas)


run_case(check_promise)
