#!/usr/bin/env python3
# CI: required
"""Promises: C14, and docs/evidence.md (with `--no-mirrors`, an answer is as of its checkpoint).
Trigger: a client's only source is a copy of a mirror. One replica of three is replaced, and the client runs `status`.
Expected: `install` from the copy still works, as with 4ae497b.
Got: after `status`, each query refuses the copy.
CONTROL=1 omits `status`.
"""

import shutil
import time

import operator_network as lib

network = lib.Network(mirror_count=1, operator_count=3)
network.publish([lib.create_package("tool"), lib.create_package("other")])
network.init_client("online")
network.run("install", "tool", "other", home="online")
network.stop_nodes("mirror-1")
shutil.copytree("network/mirror-1/data", "mirror-copy")
network.start_nodes("mirror-1")
network.init_client("client", "--source", network.directory / "mirror-copy", "--no-mirrors")
network.run("install", "tool", home="client")
network.replace_replica(3, 4)
time.sleep(2)
if not lib.IS_CONTROL:
    print("status:", lib.summarize_result(network.run("status", home="client", check=False)))
result = network.run("install", "other", home="client", check=False)
print(result.stderr)
lib.exit_with(int(result.returncode != 0), f"install from the copy: {lib.summarize_result(result)}")
