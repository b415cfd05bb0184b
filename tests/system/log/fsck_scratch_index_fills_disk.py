#!/usr/bin/env python3
"""Promises: O9, O6.
Trigger: `fsck log` of an intact, stopped replica whose disk has less free space than a second index needs.
Expected: `fsck` succeeds or fails, and releases its space. The replica then starts as before.
Got: `fsck` exits 1 and leaves `index.fsck`, which fills the disk. The replica exits at each start, and never removes it.
CONTROL=1 omits `fsck`.
"""

import shutil
import subprocess
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, exit_with, is_healthy, summarize_result, wait_until

network = Network(mirror_count=1, operator_count=0)
network.stop_nodes("scheduler-1", "mirror-1")
network.publish([create_package(f"package-{index}", description=f"{index} " + "text " * 200) for index in range(8000)], wait_seconds=0)
assert wait_until(lambda: len({network.fetch_replica_status(name)["log_size"] for name in network.list_nodes("log")}) == 1)
network.stop_nodes("log-3")
directory = Path("network/log-3/data")
directory.rename("original")
directory.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", directory], check=True)
try:
    subprocess.run(["cp", "-a", "original/.", directory], check=True)
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(directory).used + (8 << 20)}", directory], check=True)
    if not IS_CONTROL:
        print("fsck:", summarize_result(network.run("fsck", "log", "--config", "network/log-3/config.toml", check=False)))
    free_bytes = shutil.disk_usage(directory).free
    network.start_nodes("log-3", wait=False)
    network.publish([create_package("tool", description="text " * 2000)], channel="staging", wait_seconds=0)
    log_size = max(network.fetch_replica_status(name)["log_size"] for name in ("log-1", "log-2"))

    def has_caught_up():
        return is_healthy(network, "log-3") and network.fetch_replica_status("log-3").get("log_size", 0) >= log_size

    assert wait_until(lambda: network.processes["log-3"].poll() is not None or has_caught_up(), 60)
    if network.processes["log-3"].poll() is None:
        exit_with(0, f"the replica started with {free_bytes} free bytes and caught up")
    print(network.read_log("log-3", 3))
    exit_with(1, f"fsck left {free_bytes} of 8 MiB free, and the replica exited; files: {sorted(path.name for path in directory.iterdir())}")
finally:
    subprocess.run(["umount", "-l", directory], check=False)
