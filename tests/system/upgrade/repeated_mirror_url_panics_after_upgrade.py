#!/usr/bin/env python3
"""Promises: O10 (data of earlier versions opens whole), M5. CHANGELOG.md lets a repeated URL stay until the next change of the services.

Trigger: under 4ae497b, an amendment lists mirror-1 twice. That mirror has evicted outputs, and the network is upgraded.
CONTROL=1 only reorders the mirrors.
Expected: mirror-1 keeps running, and passes /health.
Seen: it exits with "index out of bounds: the len is 2 but the index is 2" within seconds of every start.
Cause: hearth-mirror/src/placement.rs, `list_holder_urls`, assumes that `peer_urls` omits exactly one entry of `mirror_urls`.
"""

import os
import time

from operator_network import HEARTH, IS_CONTROL, Network, create_root_package, exit_with, is_healthy, wait_until


def create_command_package(name, version):
    script = f"head -c 300000 /dev/urandom >$out/data; echo {name} {version} >$out/version"
    return {"name": name, "version": str(version), "command": {"root": "root", "script": script}}


network = Network(binary=os.environ["HEARTH_4AE497B"])
urls = [network.get_url(f"mirror-{number}") for number in ((3, 2, 1) if IS_CONTROL else (1, 2, 3, 1))]
network.amend_charter(lambda charter: charter["services"].update(mirror_urls=urls))
network.stop_nodes("mirror-1")
network.update_config("mirror-1", max_bound_bytes=1_000_000)
network.start_nodes("mirror-1")
root_package = create_root_package("head")
for version in (1, 2):
    network.publish([root_package, *(create_command_package(f"tool-{index}", version) for index in range(10))], "--strict")
time.sleep(5)
if not wait_until(lambda: is_healthy(network, "mirror-1")):
    exit_with(2, f"mirror-1 is unhealthy before the upgrade: {network.fetch_health('mirror-1')}")

network.binary = HEARTH
for roles in (["log"], ["mirror", "scheduler"], ["builder"]):
    names = network.list_nodes(*roles)
    network.stop_nodes(*names)
    network.start_nodes(*names, wait=roles == ["log"])
errors = []
while len(errors) < 3 and wait_until(lambda: network.processes["mirror-1"].poll() is not None, 20):
    errors.append(network.read_log("mirror-1", 1))
    network.start_nodes("mirror-1", wait=False)
if errors:
    exit_with(1, f"mirror-1 exited after {len(errors)} consecutive starts: {errors[-1]}")
has_passed = wait_until(lambda: is_healthy(network, "mirror-1"), 120)
exit_with(0 if has_passed else 1, f"mirror-1 runs; /health: {network.fetch_health('mirror-1')}")
