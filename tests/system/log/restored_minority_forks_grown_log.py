#!/usr/bin/env python3
"""Promises: L1, B2, B3, O6.
Trigger: a log grows from three replicas to five while replica 3 is down. A release is published and installed. Replicas 1
and 2, a minority, are then restored from backups that precede the growth, and replica 3 returns with its intact disk.
Expected: the release survives, because replicas 4 and 5 hold it and run throughout.
Got: replicas 1, 2 and 3 resume as a log of three, with no operator's statement and without the acknowledged entries.
CONTROL=1 lets replica 3 return before the restore.
"""

import shutil
import signal

from operator_network import IS_CONTROL, Network, create_package, exit_with, is_healthy, summarize_result, wait_until

network = Network(mirror_count=1)
network.publish([create_package("tool")])
key_files = network.list_replica_key_files()
restored_names = ["log-1", "log-2"]
for name in restored_names:
    network.stop_nodes(name)
    shutil.copytree(f"network/{name}/data", f"backup-{name}")
    network.start_nodes(name)
network.stop_nodes("log-3", signal_number=signal.SIGKILL)


def add_replica(replica_id):
    """Returns whether the replica becomes a voter."""
    name = f"log-{replica_id}"
    keys = dict(zip(("key", "cosigner_key", "vrf_key"), network.create_node(name).split(":"), strict=True))
    replica = {"id": replica_id, "url": network.get_url(name), **keys}
    network.start_nodes(name, wait=False)
    result = network.amend_charter(lambda charter: charter["replicas"].append(replica), key_files, check=False)
    print(f"adding replica {replica_id}: {summarize_result(result)}")
    key_files.append(f"network/{name}/node.key")
    names = network.list_nodes("log")
    return wait_until(
        lambda: all(replica_id in network.fetch_replica_status(each).get("voter_ids", []) for each in names) and is_healthy(network, *names), 45
    )


if not (add_replica(4) and add_replica(5)):
    exit_with(0, "the log does not grow to five voters while replica 3 is down")
network.publish([create_package("tool", "2")], wait_seconds=90)
network.init_client("client")
network.run("install", "tool", home="client")
acknowledged_size = network.fetch_replica_status("log-1")["log_size"]
if IS_CONTROL:
    network.start_nodes("log-3")
network.stop_nodes(*restored_names, signal_number=signal.SIGKILL)
for name in restored_names:
    shutil.rmtree(f"network/{name}/data")
    shutil.copytree(f"backup-{name}", f"network/{name}/data")
network.start_nodes(*restored_names, *([] if IS_CONTROL else ["log-3"]), wait=False)
if not wait_until(lambda: is_healthy(network, *restored_names), 60):
    exit_with(1, f"the restored replicas do not recover: {network.fetch_health('log-1')}")
log_size = network.fetch_replica_status("log-1")["log_size"]
if log_size >= acknowledged_size:
    exit_with(0, f"the restored replicas hold all {acknowledged_size} acknowledged entries")
print(network.run("replica", "status").stdout)
print("publish:", summarize_result(network.publish([create_package("tool", "3")], wait_seconds=0, check=False)))
print("audit --log:", summarize_result(network.run("audit", "--log", home="client", check=False)))
exit_with(1, f"two of five disks were restored, and the healthy log has {log_size} of {acknowledged_size} acknowledged entries")
