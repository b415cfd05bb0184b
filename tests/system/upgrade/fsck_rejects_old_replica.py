#!/usr/bin/env python3
"""Promises: O9, O10.
Trigger: during step 1 of the upgrade, the operator checks a cleanly stopped replica of f65d1ca with the new binary.
Expected: exit 0, as with the old binary, because the directory is intact and opens whole.
Got: exit 3, "the index differs from the Raft log's commands", which is the report for a replica that has diverged.
CONTROL=1 runs the network with the current binary.
"""
from operator_network import *

network = Network(binary=HEARTH if IS_CONTROL else os.environ["HEARTH_F65D1CA"])
network.publish([create_package("tool")])
network.stop_nodes(*network.list_nodes("log"))
command = ["fsck", "log", "--config", "network/log-1/config.toml"]
network.run(*command)
result = network.run(*command, binary=HEARTH, check=False)
exit_with(1 if result.returncode else 0, f"fsck log: exit {result.returncode}: {result.stdout.splitlines()[:1]}")
