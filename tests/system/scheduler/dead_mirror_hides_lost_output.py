#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promise: S10 (after 12 runs with other bytes, an output shows as `lost`).

Trigger: one of three listed mirrors is dead. The others and every builder lose an output that no rebuild reproduces.
Expected: `status` reports the lost output within 120 s.
Got: the scheduler withholds `lost` while a listed holder is silent. See journal/mirror-deletions.md.
CONTROL=1 restarts that mirror too, without the output.
"""

import re
import subprocess
import time
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_root_package, exit_with, wait_until

network = Network()
change_time = int(time.time()) + 25
command = {"root": "root", "profile": "isolated", "script": f"echo $(($(date +%s) / {change_time})) >$out/file"}
network.publish([create_root_package("date"), {"name": "library", "version": "1", "command": command}], "--strict", wait_seconds=20)
time.sleep(max(0, change_time + 1 - time.time()))
logs = "".join(Path(f"network/{name}.log").read_text() for name in network.list_nodes("builder"))
blob_prefix = re.search(r"package=library .*BlobId\((\w+)", logs)[1]
nodes = network.list_nodes("mirror", "builder")
network.stop_nodes(*nodes)
for name in nodes:
    subprocess.run(["find", f"network/{name}/data", "-name", f"{blob_prefix}*", "-prune", "-exec", "rm", "-rf", "{}", "+"], check=True)
network.start_nodes(*(name for name in nodes if IS_CONTROL or name != "mirror-3"), wait=False)
is_lost = wait_until(lambda: network.run_json("status", "--channel", "stable").get("lost"), 120, 2)
run_count = sum(Path(f"network/{name}.log").read_text().count("package=library ") for name in network.list_nodes("builder")) - logs.count("package=library ")
exit_with(int(not is_lost), f"after {run_count} rebuilds with other bytes, status lists the output as lost: {bool(is_lost)}")
