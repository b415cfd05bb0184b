#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises: S9 (a package is `unbuildable` only with too few capable machines), U3.

Trigger: four operators each have five machines with `max_disk_bytes = "100 MB"` and one with "1 GB". A recipe has 60 MB of root layers,
which fit only on the large ones, and whose scripts take 10 s.
Expected: the package is installable within 70 s.
CONTROL=1 has only the large machines.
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
    network.update_config(name, max_disk_bytes="1 GB" if name in builders[-4:] else "100 MB")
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


transitions = []
while time.monotonic() - start < 70:
    status = fetch_status()
    if not transitions or transitions[-1][1] != status:
        transitions.append((round(time.monotonic() - start), status))
    if status == "installable":
        break
    time.sleep(1)
refusal_count = sum("the root layers have" in Path(f"network/{name}.log").read_text() for name in builders)
exit_with(int(status != "installable"), f"statuses by second: {transitions}; {refusal_count} of {len(builders)} machines refused the root")
