#!/usr/bin/env python3
"""Promise: M5, M8, and docs/blobs.md: while a mirror lacks a blob of its share, it fails /health and names each removed
mirror that holds the blob.

Trigger: ext4 finds a bad inode that Hearth does not use, and remounts one mirror's disk read-only. The mirror keeps
running and serves every blob. After the next release, the operator replaces it by the documented procedure, and
retires it once all listed mirrors have read the amendment and are healthy.
CONTROL=1 does not touch the bad inode.
Expected: the listed mirrors copy the last copies from it, or stay unhealthy.
Seen: they copy nothing from it, never name it, and are healthy after about 70 s. Retiring it loses the release.
Cause: hearth-mirror/src/routes.rs, `get_blob_states`, answers `Missing` for every error of `check_blob`, and each read
of blobs.redb fails after `Database::reopen` has failed. `run_handover` takes that answer as final.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import mirror_history as history
base = history.base
history.TOOL_NAMES[:] = [f"tool-{index}" for index in range(24)]
BAD_FILE_NAME = "bad-inode"


def move_to_ext4(network, name):
    """Restarts `name` on an ext4 image whose file BAD_FILE_NAME has a cleared inode."""
    network.stop_node(name, signal.SIGTERM)
    directory, image_path = network.get_data_directory(name), f"{network.work_directory}/image"
    Path(directory, BAD_FILE_NAME).touch()
    for command in (
        ["mkfs.ext4", "-q", "-d", directory, image_path, "300M"],
        ["debugfs", "-w", "-R", f"clri {BAD_FILE_NAME}", image_path],
        ["mount", "-o", "loop,errors=remount-ro", image_path, directory],
    ):
        subprocess.run(command, check=True, capture_output=True)
    network.mounts.append(directory)
    network.start_node(name)
    network.wait_for_health([name])


def check_case(network):
    network.start_network("--operators", 3)
    *listed_mirrors, removed_mirror = network.list_nodes("mirror")
    move_to_ext4(network, removed_mirror)
    sequence, blob_ids = history.create_last_copies(network, network.list_nodes("mirror"))
    last_copy_ids = blob_ids & network.list_blob_ids(removed_mirror)
    base.require(last_copy_ids, f"{removed_mirror} has no last copy")
    if not base.IS_CONTROL:
        os.path.exists(f"{network.get_data_directory(removed_mirror)}/{BAD_FILE_NAME}")
        has_failed = base.wait_until(lambda: "Read-only file system" in network.read_node_log(removed_mirror), 30)
        base.require(has_failed, "the file system did not become read-only")
    # The uploads of this release make the mirror attempt a write to blobs.redb.
    network.publish_release(history.format_host_dependent_recipes(3).replace("-c 300000", "-c 2000000"), "--strict")
    time.sleep(3)
    history.delete_copies(network, listed_mirrors, last_copy_ids)
    listed_mirrors.append(network.add_node("mirror", 7699, url="http://127.0.0.1:7699", trust_file=network.trust_file, max_bound_bytes=1_000_000))
    network.wait_for_health(listed_mirrors)
    previous_size = max(map(network.get_evidence_size, listed_mirrors))
    network.amend_mirror_urls([network.urls[name] for name in listed_mirrors])
    has_read = base.wait_until(lambda: min(map(network.get_evidence_size, listed_mirrors)) > previous_size, 30)
    base.require(has_read, "a mirror did not read the amendment")
    time.sleep(5)
    base.log_message("/health after the amendment:", [network.get_health(name) for name in network.list_nodes("mirror")])
    if not base.wait_until(lambda: all(network.get_health(name)[0] == 200 for name in listed_mirrors), 150):
        return True, f"the listed mirrors stay unhealthy: {[network.get_health(name) for name in listed_mirrors]}"
    statuses = [base.send_request(f"{network.urls[removed_mirror]}/blobs/{each[:2]}/{each}")[0] for each in last_copy_ids]
    base.log_message(f"all listed mirrors are healthy; GET of the last copies at {removed_mirror}: {statuses}")
    network.stop_node(removed_mirror)
    return history.check_old_release(network, sequence, blob_ids, listed_mirrors)


base.run_case(check_case)
