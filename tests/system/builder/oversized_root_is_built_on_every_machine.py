#!/usr/bin/env python3
# CI: skipped, a Rust test covers it
"""Promises: S9 (with too few capable machines, the package is `unbuildable` and holds no slot), U3 (`--wait` ends).

Trigger: four operators have six equal machines each, with `max_disk_bytes = "100 MB"`. A recipe has 60 MB of root layers, which fit on none,
and whose scripts take 10 s.
Expected: the package is `unbuildable` within 45 s.
CONTROL=1 has one machine for each operator.
"""

import time
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_root_package, exit_with, wait_until

network = Network(mirror_count=1, slot_count=1)
network.stop_nodes(*network.list_nodes("builder"))
builders = [f"builder-{number}" for number in range(1, 5 if IS_CONTROL else 25)]
for index, name in enumerate(builders[4:]):
    network.run("operator", "add-builder", f"network/{name}", "--root-key", f"network/keys/operator-{index % 4 + 1}.key", "--slots", 1)
for name in builders:
    network.update_config(name, max_disk_bytes="100 MB")
network.start_nodes(*builders)
if not wait_until(lambda: sum(group["machine_count"] for group in network.run_json("fleet")["builders"]) == len(builders), 60):
    raise RuntimeError(f"fewer than {len(builders)} builders are online")
root_package = create_root_package("head", "sleep")
network.publish([root_package])
layers = [{"script": f"sleep 5; head -c 30000000 /dev/zero >/layer-{index}"} for index in range(2)]
command = {"root": "root", "profile": "isolated", "root_layers": layers, "script": "echo done >$out/file"}
start = time.monotonic()
network.publish([root_package, {"name": "example", "version": "1", "command": command}], wait_seconds=0)


def fetch_status():
    return network.run_json("status", "example", "--channel", "stable")["package"]["status"]


wait_until(lambda: fetch_status() == "unbuildable", 120, 1)
duration = time.monotonic() - start
refusal_count = sum("the root layers have" in Path(f"network/{name}.log").read_text() for name in builders)
exit_with(int(duration > 45), f"the package is {fetch_status()} after {duration:.0f} s; {refusal_count} of {len(builders)} machines built and refused its root")
