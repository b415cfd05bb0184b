#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: docs/threat-model.md: the replicas are trusted as a majority, so no single one keeps an entry out of the log.
# Trigger: the operator of the leader sets its `channel_byte_quota` to one byte. The other replicas have the default.
# Expected: `hearth publish` exits 0.
# CONTROL=1 leaves the quota unchanged.
from core_network import MockedNetwork
from operator_network import IS_CONTROL, create_package, exit_with, summarize_result, wait_until

MAX_RESTART_COUNT = 30


def find_leader():
    return next((name for name in network.replicas if network.fetch_replica_status(name).get("role") == "leader"), None)


network = MockedNetwork(has_mirror=False)
network.admit_operators(4)
if not IS_CONTROL:
    network.stop_nodes("log-3")
    network.update_config("log-3", options={"channel_byte_quota": {"per_second": 1, "burst": 1}})
    network.start_nodes("log-3")
for _ in range(MAX_RESTART_COUNT):
    if (leader := wait_until(find_leader)) == "log-3":
        break
    network.stop_nodes(leader)
    network.start_nodes(leader)
else:
    raise RuntimeError(f"`log-3` does not lead after {MAX_RESTART_COUNT} restarts of the leader")
result = network.publish([create_package("tool")], wait_seconds=0, check=False)
exit_with(int(result.returncode != 0), f"`publish` gives {summarize_result(result)}; {find_leader()} leads")
