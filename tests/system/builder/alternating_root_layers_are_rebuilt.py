#!/usr/bin/env python3
# CI: skipped, it is an open bug
"""Promise: docs/operators.md (derived trees may use what the inputs leave), docs/sandbox.md (a builder caches root layers).

Trigger: the builders have `max_disk_bytes = "200 MB"`, which leaves over 90 MB for derived trees. Six releases alternate between two root
layers of 25 MB whose scripts take 3 s.
Expected: each of the last four releases takes under 3 s.
CONTROL=1 uses one layer.
"""

import time

from operator_network import IS_CONTROL, Network, create_root_package, exit_with

network = Network(operator_count=3, mirror_count=1, slot_count=1)
builders = network.list_nodes("builder")
network.stop_nodes(*builders)
for name in builders:
    network.update_config(name, max_disk_bytes="200 MB")
network.start_nodes(*builders)
root_package = create_root_package("head", "sleep")
network.publish([root_package])
durations = []
for index in range(6):
    layers = [{"script": f"sleep 3; head -c 25000000 /dev/zero >/layer-{0 if IS_CONTROL else index % 2}"}]
    command = {"root": "root", "profile": "isolated", "root_layers": layers, "script": f"echo {index} >$out/file"}
    start = time.monotonic()
    network.publish([root_package, {"name": f"example-{index}", "version": "1", "command": command}], "--strict")
    durations.append(round(time.monotonic() - start, 1))
exit_with(int(min(durations[2:]) >= 3), f"the releases took {durations} s")
