#!/usr/bin/env python3
# CI: skipped, its result under load is not known
"""Promise: docs/sandbox.md (a builder caches root layers, so the packages that share one run its script once).

Trigger: the builders have `max_disk_bytes = "200 MB"`. Ten packages share a root layer of 25 MB whose script takes 3 s.
The data directory has room for it.
Expected: the release takes under 20 s.
CONTROL=1 has a layer of 15 MB.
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
layers = [{"script": f"sleep 3; head -c {15_000_000 if IS_CONTROL else 25_000_000} /dev/zero >/layer"}]
packages = [{"name": f"example-{index}", "version": "1",
             "command": {"root": "root", "profile": "isolated", "root_layers": layers, "script": f"echo {index} >$out/file"}} for index in range(10)]
start = time.monotonic()
network.publish([root_package, *packages], "--strict", wait_seconds=120)
duration = time.monotonic() - start
exit_with(int(duration >= 20), f"10 packages with a common root layer of 3 s took {duration:.1f} s")
