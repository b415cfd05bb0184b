#!/usr/bin/env python3
"""Promise: `hearth fleet` shows which nodes need an upgrade.
Trigger: every node runs c4c34014, whose `/v1/state` this version cannot read.
Expected: the command lists each node with an unknown release, and names the leader.
Got: it fails after 15 s, and suggests `declare-lost`.
CONTROL=1 runs the nodes with this version.
"""

import json
import os

from operator_network import HEARTH, IS_CONTROL, Network, exit_with, summarize_result

network = Network(replica_count=3, mirror_count=1, binary=HEARTH if IS_CONTROL else os.environ["HEARTH_C4C34014"])
network.binary = HEARTH
result = network.run("--json", "fleet", check=False)
if result.returncode != 0:
    exit_with(1, f"fleet: {summarize_result(result)}")
print(network.run("fleet").stdout)
report = json.loads(result.stdout)
expected_versions = {network.get_url(name): IS_CONTROL for name in network.list_nodes("log", "scheduler", "mirror")}
has_versions = {node["url"]: node["version"] is not None for node in report["nodes"]}
exit_with(int(has_versions != expected_versions), f"the nodes report a version: {has_versions}; the leader is {report['leader_url']}")
