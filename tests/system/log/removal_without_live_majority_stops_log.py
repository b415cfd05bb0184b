#!/usr/bin/env python3
# CI: required
"""Promises: O1, O7, O8.
Trigger: a proposal that removes one follower of three is signed. The other follower's machine and key are lost, and the
proposal is then submitted.
Expected: the leader refuses or defers the change of voters, so that a further amendment can replace the lost replica.
Got: it appends a membership that cannot commit. Two of the three voters run with intact disks, but no append,
amendment or linearizable read succeeds again, even after `declare-lost`.
CONTROL=1 removes the lost replica instead.
"""

import signal
import time
import tomllib
from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, format_toml, summarize_result, wait_until

network = Network(mirror_count=1)
leader_id = wait_until(lambda: network.fetch_replica_status("log-1").get("leader_id"), 60)
lost_id, healthy_id = [each for each in (1, 2, 3) if each != leader_id]
charter = tomllib.loads(network.run("network", "show").stdout)
charter["replicas"] = [each for each in charter["replicas"] if each["id"] != (lost_id if IS_CONTROL else healthy_id)]
Path("charter.toml").write_text(format_toml(charter))
network.run("network", "propose", "charter.toml", "--output", "proposal.json")
for key_file in network.list_replica_key_files():
    network.run("proposal", "sign", "proposal.json", "--key", key_file)
network.stop_nodes(f"log-{lost_id}", signal_number=signal.SIGKILL)
time.sleep(10)
print("submit:", summarize_result(network.submit_proposal((), check=False)))
time.sleep(5)


def append_subscription():
    return network.run("operator", "subscribe", "stable", "--root-key", "network/keys/operator-1.key", check=False)


if append_subscription().returncode == 0:
    exit_with(0, "the log still admits entries")
replicas = network.list_nodes("log")
network.stop_nodes(*replicas)
network.start_nodes(*replicas, wait=False)
time.sleep(5)
network.run("replica", "declare-lost", lost_id, "--data-directory", f"network/{replicas[0]}/data")
result = append_subscription()
for name in replicas:
    print(name, network.fetch_replica_status(name))
exit_with(int(result.returncode != 0), f"an append after the removal and `declare-lost {lost_id}` gives {summarize_result(result)}")
