#!/usr/bin/env python3
# Promise: C3 (a successful install needs no replica), M10 (a copy of a mirror's directory is a complete source).
# Trigger: the replicas and the mirrors lose power a few seconds after an unrelated publication. One replica of five does not
#   return, so the log waits for an operator. The mirrors restart.
# Expected: a package that was accepted and on disk long before still installs from the mirrors, as it does after SIGKILL.
# Got: each mirror finds the unsynced end of its evidence missing, and deletes all of it. Every install exits 4.
# CONTROL=1 sends SIGKILL without the power loss. The script needs loop devices.
import os
import signal
import time

from power_devnet import IS_CONTROL, format_output, run_case, wait_until


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    mirrors = devnet.list_nodes("mirror")
    devnet.publish_package("old", "--wait", "--timeout", 60, channel="stable")
    time.sleep(2)
    devnet.move_to_disks(mirrors)
    devnet.publish_package("unrelated", "--wait", "--timeout", 60, channel="staging")
    time.sleep(7)
    for mirror in mirrors:
        os.kill(mirror.pid, signal.SIGSTOP)
        if not IS_CONTROL:
            mirror.disk.cut_power()
    for node in devnet.replicas + mirrors:
        node.stop_process()
    for mirror in mirrors:
        mirror.disk.remount_image()
    list_leaf_file_sizes = lambda: [path.stat().st_size for mirror in mirrors for path in mirror.data_directory.glob("evidence/leaves")]
    previous_sizes = list_leaf_file_sizes()
    for node in devnet.replicas[:4] + mirrors:
        node.start_process()
    results = []
    wait_until(lambda: results.append(devnet.run_hearth("install", "old", check=False)) or results[-1].returncode == 0, 30)
    sizes = f"evidence/leaves had {previous_sizes} bytes before the start, and has {list_leaf_file_sizes()}"
    return results[-1].returncode == 0, f"{sizes}; install exits {results[-1].returncode}: {format_output(results[-1])}"


run_case(check_promise)
