#!/usr/bin/env python3
# CI: required
"""Promises: O9, L10.
Trigger: a replica runs as a service user, as in packaging/systemd. It is stopped, and `index/rows.redb` is deleted. Root
runs `fsck log`, without `--repair` and with umask 022.
Expected: the replica rebuilds its index at the next start.
Got: `fsck` exits 0, and has created a `rows.redb` that belongs to root. The replica exits at each start with EACCES.
CONTROL=1 omits `fsck`.
"""

import os
import subprocess
from pathlib import Path

from operator_network import HEARTH, IS_CONTROL, Network, exit_with, is_healthy, summarize_result, wait_until

SERVICE_UID = 65534
os.umask(0o022)
network = Network(mirror_count=1)
network.stop_nodes("log-3")
network.directory.chmod(0o755)
subprocess.run(["chown", "-R", f"{SERVICE_UID}:{SERVICE_UID}", "network/log-3"], check=True)


def start_service_replica():
    """Returns whether the replica becomes healthy."""
    with open("network/log-3.log", "ab") as log:
        command = [HEARTH, "node", "log", "--config", "network/log-3/config.toml"]
        process = subprocess.Popen(command, stdout=log, stderr=log, user=SERVICE_UID, group=SERVICE_UID, extra_groups=[])
    network.processes["log-3"] = process
    assert wait_until(lambda: process.poll() is not None or is_healthy(network, "log-3"), 60)
    return process.poll() is None


assert start_service_replica(), network.read_log("log-3")
network.stop_nodes("log-3")
Path("network/log-3/data/index/rows.redb").unlink()
if not IS_CONTROL:
    print("fsck:", summarize_result(network.run("fsck", "log", "--config", "network/log-3/config.toml", check=False)))
if start_service_replica():
    exit_with(0, "the replica rebuilt its index")
exit_with(1, f"the replica exits after fsck: {' '.join(network.read_log('log-3', 1).split())}")
