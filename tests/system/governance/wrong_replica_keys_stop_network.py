#!/usr/bin/env python3
# CI: required
"""Promises: O1, B4, and CHANGELOG.md (one amendment no longer stops the network).
Trigger: one amendment gives two of three replicas the `cosigner_key` of newly generated key files, and keeps their `id`
and `key`. With FIELD=vrf_key it changes that field.
Expected: the leader refuses it, as it refuses a new `key` under an old id: no key file has that combination.
Got: it is logged. No later release installs, and /health of every node stays 200.
CONTROL=1 omits the amendment.
"""

import os

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result

FIELD = os.environ.get("FIELD", "cosigner_key")


def replace_keys(charter):
    for replica in charter["replicas"][1:]:
        keys = network.create_node(f"log-{replica['id'] + 10}").split(":")
        replica[FIELD] = keys[["key", "cosigner_key", "vrf_key"].index(FIELD)]


network = Network(mirror_count=1, operator_count=3)
network.publish([create_package("tool")])
if not IS_CONTROL:
    print(summarize_result(network.amend_charter(replace_keys, network.list_replica_key_files(), check=False)))
result = network.publish([create_package("tool", "2")], wait_seconds=40, check=False)
statuses = [network.fetch_health(name)[0] for name in network.list_nodes("log", "mirror", "scheduler")]
exit_with(int(result.returncode != 0), f"publish --wait: {summarize_result(result)}; /health: {statuses}")
