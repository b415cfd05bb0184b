#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M7 and M8, docs/blobs.md: "A full mirror refuses new blobs and fails `/health`, but still follows the log".

Trigger: a mirror's file system has one inode for 16 KiB, as ext4 has by default, and the outputs are small. So the inodes
run out before `max_bound_bytes` does, although superseded outputs could be evicted.
Expected: the mirror keeps a reserve for its evidence, and serves the log's next entries.
Seen: blobs take the last inode. The mirror can no longer replace the evidence's head, and evicts nothing.
CONTROL=1 has ten times as many inodes.
"""

import os
import signal
import subprocess

import mirror_devnet as base

DISK_BYTES = 64 << 20


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    name, other_name = "mirror-0", "mirror-1"
    directory = network.get_data_directory(name)
    network.stop_node(name, signal.SIGTERM)
    network.mount_tmpfs(name, DISK_BYTES)
    subprocess.run(["mount", "-o", f"remount,nr_inodes={DISK_BYTES // 16384 * (10 if base.IS_CONTROL else 1)}", directory], check=True)
    network.start_node(name)
    network.wait_for_health([name])
    for version in range(9):
        network.publish_release("".join(base.format_synthetic_package(f"package-{index}", version, 100) for index in range(500)))
    network.publish_release(base.format_synthetic_package("tool", 1, 100))
    expected_size = network.get_evidence_size(other_name)
    is_following = base.wait_until(lambda: network.get_evidence_size(name) >= expected_size, 40)
    status = os.statvfs(directory)
    return is_following, (
        f"the mirror serves {network.get_evidence_size(name)} of {expected_size} log entries, with {status.f_favail} inodes and "
        f"{status.f_bavail * status.f_frsize >> 20} of {DISK_BYTES >> 20} MiB free; /health answers {network.get_health(name)}")


base.run_case(check_case)
