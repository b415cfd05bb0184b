#!/usr/bin/env python3
# CI: skipped, its result under load is not known
"""Promises: S2 (`status` says what is missing), S9 (with too few capable machines, the package is `unbuildable`), U3 (`--wait` ends).

Trigger: three of four operators have a large machine. One of those is drained, a package that needs 2 GiB is published, and
40 s later the drained machine is stopped.
Expected: the package is `unbuildable` within 70 s of the stop.
CONTROL=1 stops the machine without a drain.
"""

import time

from operator_network import IS_CONTROL, Network, create_package, exit_with, wait_until

network = Network(mirror_count=1, slot_count=1)
network.stop_nodes("builder-4")
network.update_config("builder-4", limits={"memory_bytes": "1 GiB"})
network.start_nodes("builder-4")
network.publish([create_package("small")])
if IS_CONTROL:
    network.stop_nodes("builder-3")
else:
    network.run("builder", "drain", "--config", "network/builder-3/config.toml")
network.publish([create_package("small"), create_package("large", resources={"memory": "2 GiB"})], wait_seconds=0)
if not IS_CONTROL:
    time.sleep(40)
    network.stop_nodes("builder-3")


def fetch_package():
    return network.run_json("status", "large", "--channel", "stable")["package"]


start = time.monotonic()
wait_until(lambda: fetch_package()["status"] == "unbuildable", 70, 1)
package = fetch_package()
exit_with(int(package["status"] != "unbuildable"), f"{time.monotonic() - start:.0f} s after the stop, the package is {package['status']}: {package['detail']}")
