#!/usr/bin/env python3
# CI: required
"""Promises: O1, O7, O8, B3.
Trigger: replica 2 of five is cut off while `replica replace` replaces replica 3 with replica 6, and a second amendment
removes replicas 4 and 5. Then replica 1 fails permanently, and the partition heals. With three founders, the leader
would refuse the replacement.
With FAULT=stop, replica 2 is stopped instead of cut off, and the operator declares replica 1 lost.
Expected: replicas 2 and 6 are a connected majority with intact disks, so the log resumes.
Got: replica 2 answers 403 to replica 6, and asks only the founders for the members. No leader is elected.
CONTROL=1 lets replica 2 see the amendments before the same faults.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, exit_with, is_healthy, summarize_result, wait_until

is_partition = os.environ.get("FAULT") != "stop"
network = Network(replica_count=5, mirror_count=1)
network.publish([create_package("tool")])
# Replica 2 dials its peers at 127.0.0.2, so that one firewall rule matches its outgoing connections.
for name in network.list_nodes("log"):
    network.stop_nodes(name)
    network.update_config(name, listen=network.read_config(name)["listen"].replace("127.0.0.1", "0.0.0.0"))
network.update_config("log-2", url_overrides={f"http://127.0.0.1:{port}": f"http://127.0.0.2:{port}" for port in (7401, 7403, 7404, 7405)})
network.start_nodes(*(f"log-{each}" for each in range(1, 6)))


def wait_for_voters(voter_ids):
    names = [f"log-{each}" for each in voter_ids if each != 2 or IS_CONTROL]
    assert wait_until(lambda: all(network.fetch_replica_status(name).get("voter_ids") == voter_ids for name in names), 60)
    assert wait_until(lambda: is_healthy(network, *names), 60)


def change_voters():
    key_files = [f"network/log-{each}/node.key" for each in (1, 4, 5)]
    keys = network.create_node("log-6")
    network.start_nodes("log-6", wait=False)
    network.run("replica", "replace", 3, "--url", network.get_url("log-6"), "--keys", keys, "--output", "proposal.json")
    network.submit_proposal(key_files)
    wait_for_voters([1, 2, 4, 5, 6])
    network.amend_charter(lambda charter: charter.update(replicas=[each for each in charter["replicas"] if each["id"] not in (4, 5)]), key_files)
    wait_for_voters([1, 2, 6])
    network.stop_nodes("log-3", "log-4", "log-5")
    wait_for_voters([1, 2, 6])


if IS_CONTROL:
    change_voters()
if is_partition:
    rules = "type filter hook output priority 0; tcp dport 7402 drop; ip daddr 127.0.0.2 tcp dport { 7401, 7403-7405 } drop;"
    subprocess.run(["nft", f"table ip partition {{ chain output {{ {rules} }}; }}"], check=True)
else:
    network.stop_nodes("log-2")
if not IS_CONTROL:
    change_voters()
network.run("operator", "subscribe", "stable", "--root-key", "network/keys/operator-1.key")
network.stop_nodes("log-1", signal_number=signal.SIGKILL)
time.sleep(3)
segment_paths = Path("network/log-2/data/raft").glob("*.segment")
assert any(network.get_url("log-6").encode() in path.read_bytes() for path in segment_paths) == IS_CONTROL
if is_partition:
    subprocess.run(["nft", "delete table ip partition"], check=True)
else:
    network.start_nodes("log-2", wait=False)
    assert wait_until(lambda: "replica 1" in (network.fetch_replica_status("log-2").get("waiting_for") or ""), 30)
    network.run("replica", "declare-lost", 1, "--data-directory", "network/log-2/data")
if wait_until(lambda: is_healthy(network, "log-2", "log-6"), 60):
    network.run("network", "show")
    exit_with(0, "replicas 2 and 6 serve the log")
for name in ("log-2", "log-6"):
    print(name, network.fetch_replica_status(name))
result = network.run("network", "show", check=False)
exit_with(1, f"2 of 3 voters are connected, and the log is down after 60 s; network show: {summarize_result(result)}")
