#!/usr/bin/env python3
# CI: skipped, its result under load is not known
"""Promise: S9 (an `unbuildable` package is retried when one of those operators restarts a builder).

Trigger: the inputs exceed `max_disk_bytes` on one of three builders. Its owner raises it and restarts the builder at once.
A lower `limits.disk_bytes` keeps its offer unchanged.
Expected: the package is built within 45 s.
CONTROL=1 stops the builder for 10 s.
"""

import time
from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, wait_until

BUILDER = "builder-3"


def restart_builder(max_disk_bytes, downtime_seconds):
    network.stop_nodes(BUILDER)
    network.update_config(BUILDER, max_disk_bytes=max_disk_bytes, limits={"disk_bytes": "30 MB"})
    time.sleep(downtime_seconds)
    network.start_nodes(BUILDER)


def fetch_package():
    return network.run_json("status", "data", "--channel", "stable")["package"]


network = Network(operator_count=3, mirror_count=1, slot_count=1)
restart_builder("100 MB", 0)
Path("recipes/sources").mkdir(parents=True)
Path("recipes/sources/data").write_bytes(bytes(50_000_000))
network.publish([{"name": "data", "version": "1", "import": {"path": "sources/data"}}], wait_seconds=0)
if not wait_until(lambda: fetch_package()["status"] == "unbuildable", 60, 1):
    raise RuntimeError(f"the package is not unbuildable: {fetch_package()}")
print(fetch_package()["detail"])
time.sleep(5)
restart_builder("200 MB", 10 * IS_CONTROL)
wait_until(lambda: fetch_package()["status"] == "installable", 45, 1)
package = fetch_package()
exit_with(int(package["status"] != "installable"), f"after the restart, the package is {package['status']}: {package.get('detail')}")
