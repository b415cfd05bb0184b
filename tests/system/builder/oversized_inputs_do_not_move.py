#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises: S23 (a run goes to another machine if its own inputs do not fit `max_disk_bytes`), S9 (an `unbuildable`
package is retried when a capable machine polls), B4.

Trigger: each of four operators has two machines with `max_disk_bytes = "200 MB"`. One has `serve_cache`, which leaves
48 MB for inputs, and the other has 80 MB. A package has a 60 MB source, and is first offered to the serving machines,
because the others are paused for a few seconds.
Expected: the package is built on the machines on which it fits.
CONTROL=1 gives those machines 201 MB.
"""

import random
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_root_package, exit_with, wait_until

network = Network(mirror_count=1, slot_count=1)
serving_builders, plain_builders = network.list_nodes("builder"), [f"builder-{number}" for number in range(5, 9)]
network.stop_nodes(*serving_builders)
for number, (serving_name, plain_name) in enumerate(zip(serving_builders, plain_builders), 1):
    network.run("operator", "add-builder", f"network/{plain_name}", "--root-key", f"network/keys/operator-{number}.key")
    network.update_config(serving_name, max_disk_bytes="200 MB", serve_cache={"listen": f"127.0.0.1:{17700 + number}"})
    network.update_config(plain_name, max_disk_bytes="201 MB" if IS_CONTROL else "200 MB")
network.start_nodes(*serving_builders, *plain_builders)
if not wait_until(lambda: sum(group["machine_count"] for group in network.run_json("fleet")["builders"]) == 8):
    raise RuntimeError("fewer than 8 builders are online")
root_package = create_root_package("head")
network.publish([root_package])


def control_plain_builders(command):
    for name in plain_builders:
        network.run("builder", command, "--config", f"network/{name}/config.toml")


def fetch_package():
    return network.run_json("status", "large", "--channel", "stable")["package"]


control_plain_builders("drain")
Path("recipes/sources/large").write_bytes(random.randbytes(60_000_000))
command = {"root": "root", "script": "head -c 100 /src/archive >$out/file", "sources": {"archive": {"path": "sources/large"}}}
network.publish([root_package, {"name": "large", "version": "1", "command": command}], wait_seconds=0)
if not wait_until(lambda: sum("max_disk_bytes` leaves" in network.read_log(name, 50) for name in serving_builders) >= 3):
    raise RuntimeError("fewer than 3 serving builders refused the inputs")
control_plain_builders("resume")
wait_until(lambda: fetch_package()["status"] == "installable", 90, 1)
package = fetch_package()
exit_with(int(package["status"] != "installable"), f"with 4 idle machines on which it fits, the package is {package['status']}: {package['detail']}")
