#!/usr/bin/env python3
# Promise: O10, L1. No bug was found.
# Trigger: all replicas of a 4ae497b network lose power 0 to 800 ms after their first start with this version.
# Expected: they start again, and serve every leaf and the source.
# CONTROL=1 only kills them.
import os
import shutil
import signal
import time
from pathlib import Path

from power_devnet import IS_CONTROL, run_case, wait_until


def check_promise(devnet):
    current_path, old_directory = os.environ["PATH"], devnet.work_directory / "old"
    old_directory.mkdir()
    (old_directory / "hearth").symlink_to(Path(os.environ["HEARTH_4AE497B"]).resolve())
    os.environ["PATH"] = f"{old_directory}:{current_path}"
    devnet.start_network("--operators", 4)
    devnet.publish_package("source", "--wait", source_bytes=1 << 20)
    replicas = devnet.replicas
    devnet.move_to_disks(replicas)
    expected_leaves = devnet.find_leader().read_leaves()
    for node in devnet.nodes:
        node.stop_process(signal.SIGTERM)
    for replica in replicas:
        shutil.copytree(replica.data_directory, replica.directory / "backup")
    os.environ["PATH"] = current_path
    for delay_ms in (0, 20, 40, 60, 100, 150, 250, 400, 800):
        for replica in replicas:
            replica.stop_process()
            shutil.rmtree(replica.data_directory, ignore_errors=True)
            shutil.copytree(replica.directory / "backup", replica.data_directory, dirs_exist_ok=True)
            replica.disk.flush_writes()
        for replica in replicas:
            replica.start_process()
        time.sleep(delay_ms / 1000)
        for replica in [] if IS_CONTROL else replicas:
            replica.disk.cut_power()
        for replica in replicas:
            replica.stop_process()
            print(delay_ms, replica.read_log_tail())
            replica.disk.remount_image()
            replica.start_process()
        if not wait_until(lambda: all(each.is_healthy() for each in replicas), 60):
            return False, f"unhealthy after a power loss at {delay_ms} ms: {[each.read_log_tail() for each in replicas]}"
        for replica in replicas:
            has_source = any(path.stat().st_size >= 1 << 20 for path in replica.data_directory.glob("blobs/**/*"))
            if not has_source or replica.read_leaves()[: len(expected_leaves)] != expected_leaves:
                return False, f"{replica.url} lacks a leaf or the source after a power loss at {delay_ms} ms"
    return True, "every replica kept all leaves and the source"


run_case(check_promise)
