#!/usr/bin/env python3
"""Promises: O1, O3, L8.
Trigger: in `replica replace --keys A:B:C`, one digit of the cosigner key B is wrong. Later one other replica of three stops.
Expected: the command refuses the keys, or the new replica reports that the charter does not match its key file.
Got: the new replica is a healthy voter, but none of its cosignatures counts. One failure then stops all checkpoints.
CONTROL=1 passes the right keys.
"""

from operator_network import IS_CONTROL, Network, create_package, exit_with, is_healthy, summarize_result, wait_until

network = Network(mirror_count=1)
network.publish([create_package("tool")])
key_files = network.list_replica_key_files()
old_id, failing_id = [each for each in (1, 2, 3) if each != network.fetch_replica_status("log-1")["leader_id"]]
keys = network.create_node("log-4")
# About half of all changes give a valid Ed25519 key.
mistyped_keys = [keys[:index] + ("1" if keys[index] == "0" else "0") + keys[index + 1 :] for index in range(65, 100)]
for candidate in [keys] if IS_CONTROL else mistyped_keys:
    options = ("--url", network.get_url("log-4"), "--keys", candidate, "--output", "proposal.json")
    if network.run("replica", "replace", old_id, *options, check=IS_CONTROL).returncode == 0:
        break
else:
    exit_with(0, "`replica replace` refused every mistyped key")
network.start_nodes("log-4", wait=False)
network.submit_proposal(key_files)


def has_joined():
    voter_ids = network.fetch_replica_status("log-4").get("voter_ids", [])
    return 4 in voter_ids and old_id not in voter_ids and is_healthy(network, "log-4")


if not wait_until(has_joined, 45):
    assert not IS_CONTROL, network.read_log("log-4")
    exit_with(0, f"the replica with the mistyped key is not healthy: {network.fetch_health('log-4')}")
print(network.run("replica", "status").stdout)
network.stop_nodes(f"log-{old_id}", f"log-{failing_id}")
result = network.publish([create_package("tool", "2")], wait_seconds=45, check=False)
statuses = [network.fetch_health(name)[0] for name in network.list_nodes("log")]
exit_with(int(result.returncode != 0), f"with 2 of 3 replicas, whose /health is {statuses}, publish gives {summarize_result(result)}")
