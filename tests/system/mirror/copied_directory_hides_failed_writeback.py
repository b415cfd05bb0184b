#!/usr/bin/env python3
# CI: required
"""Promises M5 (three holders, each blob whole or absent) and M8 (`/health` is 503 for missing blobs or disk trouble).

Trigger: a stopped mirror's directory is copied to ext4 on a thinly provisioned disk, whose backing storage is full during the
background writeback of the blobs. Space is added and the mirror starts. Later its disk is remounted, as at a reboot.
Expected: a mirror that answers 200 has every blob intact.
CONTROL=1 does not fill the backing storage. FAULT=power cuts the power once the mirror is healthy, and damages some copies, instead.
The scrubber is slowed, because its pass over a real store takes up to 30 days.
"""

import ctypes
import os
import random
import shutil
import signal
import time
from pathlib import Path
from types import SimpleNamespace

import mirror_devnet as base
from power_devnet import Disk, run_command

PACKAGE_COUNT = 1200
SYNC_FILE_RANGE_WRITE = 2
FAULT = None if base.IS_CONTROL else os.environ.get("FAULT", "writeback")


def start_writeback(paths):
    """Starts the writeback as the kernel does after 30 s. It consumes no error."""
    for path in paths:
        with open(path) as file:
            ctypes.CDLL(None).sync_file_range(file.fileno(), ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)
    time.sleep(2)


def check_case(network):
    network.start_network("--operators", 3)
    name = "mirror-0"
    network.publish_release("".join(base.format_synthetic_package(f"package-{index}", 1, 20_000 + index) for index in range(PACKAGE_COUNT)))
    base.require(base.wait_until(lambda: len(network.list_blob_ids(name)) >= PACKAGE_COUNT, 60), "the mirror lacks outputs")
    network.wait_for_health([name])
    for each in [*network.list_nodes("builder"), name]:
        network.stop_node(each, signal.SIGTERM)
    network.configure_node(name, scrub_bytes_per_second="1 kB", min_free_bytes="1 MB")
    directory, original = Path(network.get_data_directory(name)), Path(network.work_directory, "original")
    (directory / "blobs").rename(original)
    disk = Disk(SimpleNamespace(work_directory=network.work_directory, disks=[]), directory)
    network.mounts += [directory, disk.backing_directory]
    shutil.copytree(original, directory / "blobs", copy_function=lambda _, path: Path(path).touch())
    disk.flush_writes()
    if FAULT == "writeback":
        disk.exhaust_backing_storage()
    run_command("cp", "-a", f"{original}/.", directory / "blobs")
    paths = list(directory.glob("blobs/*/*"))
    if FAULT == "power":
        for path in random.sample(paths, 30):
            with open(path, "r+b") as file:
                file.seek(path.stat().st_size // 2)
                file.write(b"damage")
    else:
        start_writeback(paths)
    disk.extend_backing_storage()
    network.start_node(name)
    network.wait_for_health([name], 60)
    error_count = network.read_node_log(name).count("a disk operation failed")
    if FAULT == "power":
        time.sleep(float(os.environ.get("DELAY", 0)))
        disk.cut_power()
    network.stop_node(name, signal.SIGKILL if FAULT == "power" else signal.SIGTERM)
    disk.remount_image()
    network.start_node(name)
    network.wait_for_health([name], 60)
    if FAULT != "power":
        time.sleep(5)
    damaged_count = sum(not path.exists() or path.read_bytes() != (original / path.parent.name / path.name).read_bytes() for path in paths)
    status = network.get_health(name)[0]
    return damaged_count == 0 or status != 200, (
        f"the first start logged {error_count} disk errors; after the remount /health answers {status}, and {damaged_count} of {len(paths)} blobs are damaged")


base.run_case(check_case)
