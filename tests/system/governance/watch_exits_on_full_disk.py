#!/usr/bin/env python3
# CI: required
"""Promise: O30 (`watch` reports each failure), O31 (failed deliveries are retried).

Trigger: the file system of the watcher's data directory is full, and then a mirror crashes.
Expected: the failure of the mirror is delivered within 20 s, which are 40 checks.
The script restarts a watcher that exits, as the unit hearth-watch does.
CONTROL=1 leaves space on the file system.
"""

import atexit
import signal
import subprocess
from pathlib import Path

from operator_network import HEARTH, IS_CONTROL, Network, exit_with, wait_until

network = Network(mirror_count=2, operator_count=0)
disk = network.directory / "disk"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk])
Path("received").touch()
exit_count = 0


def start_watcher():
    command = [HEARTH, "--home", "homes/watcher", "watch", "--interval", "500ms", "--command", "cat >>received", "--data-directory", disk / "watch"]
    with open("network/watch-1.log", "ab") as log:
        network.processes["watch-1"] = subprocess.Popen(command, stdout=log, stderr=log)


def has_notification():
    global exit_count
    if network.processes["watch-1"].poll() is not None:
        exit_count += 1
        start_watcher()
    return network.get_url("mirror-1") in Path("received").read_text()


start_watcher()
if not wait_until((disk / "watch/state-v1.json").exists):
    raise RuntimeError("the watcher has stored no state")
if not IS_CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4096", "count=1024"], capture_output=True)
network.stop_nodes("mirror-1", signal_number=signal.SIGKILL)
is_reported = wait_until(has_notification, 20)
errors = [line for line in Path("network/watch-1.log").read_text().splitlines() if line.startswith("error")]
exit_with(int(not is_reported), f"is_reported = {is_reported}; the watcher exited {exit_count} times: {errors[-1:]}")
