#!/usr/bin/env python3
# CI: required
"""Promises: O1, O7, O8, B3.
Trigger: replica 2 of three is cut off while `replica replace` replaces replica 3 with replica 4. After the replacement has
finished, replica 1 fails permanently, and the partition heals.
With FAULT=stop, replica 2 is stopped instead of cut off, and the operator declares replica 1 lost.
Expected: replicas 2 and 4 are a connected majority with intact disks, so the log resumes.
Got: replica 2 answers 403 to replica 4, and asks only replicas 1 and 3 for the members. No leader is elected.
CONTROL=1 lets replica 2 see the replacement before the same faults.
"""

import os
import signal
import subprocess
import time

from lib import (
    IS_CONTROL,
    Network,
    create_package,
    exit_with,
    is_healthy,
    summarize_result,
    wait_until,
)

is_partition = os.environ.get("FAULT") != "stop"
network = Network(mirror_count=1)
network.publish([create_package("tool")])
# Replica 2 dials its peers at 127.0.0.2, so that one firewall rule matches its outgoing connections.
for name in network.list_nodes("log"):
    network.stop_nodes(name)
    network.update_config(name, listen=network.read_config(name)["listen"].replace("127.0.0.1", "0.0.0.0"))
network.update_config("log-2", url_overrides={f"http://127.0.0.1:{port}": f"http://127.0.0.2:{port}" for port in (7401, 7403)})
network.start_nodes("log-1", "log-2", "log-3")


def replace_third_replica():
    keys = network.create_node("log-4")
    network.start_nodes("log-4", wait=False)
    network.run("replica", "replace", 3, "--url", network.get_url("log-4"), "--keys", keys, "--output", "proposal.json")
    network.submit_proposal(["network/log-1/node.key", "network/log-3/node.key"])
    names = ["log-1", "log-4", *(["log-2"] if IS_CONTROL else [])]
    assert wait_until(lambda: all(network.fetch_replica_status(name).get("voter_ids") == [1, 2, 4] for name in names), 60)
    network.stop_nodes("log-3")
    assert wait_until(lambda: is_healthy(network, *names), 60)


if IS_CONTROL:
    replace_third_replica()
if is_partition:
    rules = "type filter hook output priority 0; tcp dport 7402 drop; ip daddr 127.0.0.2 tcp dport { 7401, 7403 } drop;"
    subprocess.run(["nft", f"table ip partition {{ chain output {{ {rules} }}; }}"], check=True)
else:
    network.stop_nodes("log-2")
if not IS_CONTROL:
    replace_third_replica()
network.run("operator", "subscribe", "stable", "--root-key", "network/keys/operator-1.key")
network.stop_nodes("log-1", signal_number=signal.SIGKILL)
time.sleep(3)
if is_partition:
    subprocess.run(["nft", "delete table ip partition"], check=True)
else:
    network.start_nodes("log-2", wait=False)
    assert wait_until(lambda: "replica 1" in (network.fetch_replica_status("log-2").get("waiting_for") or ""), 30)
    network.run("replica", "declare-lost", 1, "--data-directory", "network/log-2/data")
if wait_until(lambda: is_healthy(network, "log-2", "log-4"), 60):
    network.run("network", "show")
    exit_with(0, "replicas 2 and 4 serve the log")
for name in ("log-2", "log-4"):
    print(name, network.fetch_replica_status(name))
result = network.run("network", "show", check=False)
exit_with(1, f"2 of 3 voters are connected, and the log is down after 60 s; network show: {summarize_result(result)}")
