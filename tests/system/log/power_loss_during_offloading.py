#!/usr/bin/env python3
# CI: required
# Promise: L1, L16.
# Trigger: a replica and the disk of its blob store lose power just after an object is named, a stub is named, and a file is removed.
#   The other replicas are stopped. That disk then loses power just after a backup, and the replica's just after a restore.
# Expected: every source stays in an intact file or behind a stub, and the backup and the restored directory are complete.
# CONTROL=1 only kills the replica.
import os
import shutil
import signal

import log_replicas as log
from power_devnet import IS_CONTROL, Disk, require, run_case, wait_until

SOURCE_COUNT = 3


def list_blobs(directory, pattern="blobs"):
    return {path.name: path for path in directory.glob(f"{pattern}/*/*") if len(path.name) == 64}


def check_promise(devnet):
    replicas = log.start_log(devnet)
    replica, store = replicas[0], devnet.work_directory / "store"
    directory = replica.data_directory
    for index in range(SOURCE_COUNT):
        devnet.publish_package(f"package-{index}", source_bytes=100_000)
    leaf_count = len(devnet.find_leader().read_leaves())
    names = {name for each in replicas for name in list_blobs(each.data_directory)}
    require(len(names) >= SOURCE_COUNT, f"the replicas have only {names}")
    require(wait_until(lambda: list_blobs(directory).keys() == names and len(replica.read_leaves()) >= leaf_count, 90), "replica 1 lags")
    for each in replicas:
        each.stop_process(signal.SIGTERM)
    expected = {name: path.read_bytes() for name, path in list_blobs(directory).items()}
    config = replica.config_path.read_text()
    replica.config_path.write_text(f'{config}\n[options]\nblob_store = "{store}"\nmax_local_blob_bytes = 0\n')
    disks = [Disk(devnet, directory), Disk(devnet, store)]

    def cut_power():
        if not IS_CONTROL:
            for disk in disks:
                disk.cut_power()
        replica.stop_process()
        for disk in disks:
            disk.remount_image()

    def list_intact_blobs(root, pattern="blobs"):
        return {name for name, path in list_blobs(root, pattern).items() if path.read_bytes() == expected[name]}

    # A file is moved once it is 10 s old, so each step lets one more age.
    steps = {
        "an object": lambda name: name in list_blobs(store, "*/blobs"),
        "a stub": lambda name: name in list_blobs(directory, "offloaded/blobs"),
        "a removal": lambda name: name not in list_blobs(directory),
    }
    for (step, is_due), name in zip(steps.items(), expected, strict=False):
        for other_name, path in list_blobs(directory).items():
            os.utime(path, (0, 0) if other_name == name else None)
        replica.start_process()
        require(wait_until(lambda is_due=is_due, name=name: is_due(name), 60, 0.001), f"no power loss at {step}: {replica.read_log_tail(3)}")
        cut_power()
        offloaded_names = list_intact_blobs(store, "*/blobs") & list_blobs(directory, "offloaded/blobs").keys()
        if lost_names := expected.keys() - list_intact_blobs(directory) - offloaded_names:
            return False, f"a power loss at {step} lost {lost_names}"

    backup = store / "backup"
    backup.mkdir()
    disks[1].flush_writes()
    devnet.run_hearth("replica", "backup", backup, "--config", replica.config_path)
    cut_power()
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    disks[0].flush_writes()
    replica.config_path.write_text(config)
    result = devnet.run_hearth("replica", "restore", backup, "--config", replica.config_path, check=False)
    if result.returncode != 0:
        return False, f"a power loss damaged the backup: {result.stderr}"
    cut_power()
    has_sources = list_intact_blobs(directory) == expected.keys()
    result = devnet.run_hearth("replica", "backup", backup, "--config", replica.config_path, check=False)
    return has_sources and result.returncode == 0, f"the restored directory has every source: {has_sources}; a backup of it exits {result.returncode} {result.stderr}"


run_case(check_promise)
