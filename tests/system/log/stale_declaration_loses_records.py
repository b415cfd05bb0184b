#!/usr/bin/env python3
"""Promises: O7 ("ends by itself and is safe if the replica returns"), L1, B2, B3.
Trigger: replica 3 of three is down, and the operator runs `replica declare-lost 3` on the running replica 1. Replica 3 returns,
which should end the declaration. In a later, unrelated outage all three stop, one disk is restored from a backup, and replica 3
starts last. Only one of the three disks is ever lost.
Expected: replicas 1 and 2 wait for replica 3, and every acknowledged entry survives.
Got: replica 1 reads the old declaration only now. The log resumes without replica 3, and a release, its witness records and
its accepted binding are dropped from all three replicas.
CONTROL=1 omits `declare-lost`.
"""
from operator_network import *

network = Network()
network.publish([create_package("tool")])
network.stop_nodes("log-3", signal_number=signal.SIGKILL)
network.run("network", "show")
if not IS_CONTROL:
    print(summarize_result(network.run("replica", "declare-lost", 3, "--data-directory", "network/log-1/data", check=False)))
time.sleep(3)
network.start_nodes("log-3")
network.publish([create_package("tool", "2")])
network.stop_nodes("log-2")
shutil.copytree("network/log-2/data", "backup")
network.start_nodes("log-2")
time.sleep(5)

network.stop_nodes("log-1", signal_number=signal.SIGKILL)
network.publish([create_package("tool", "3")])
network.init_client("client")
network.run("install", "tool", home="client")
action = bytes.fromhex(network.run_json("why", "tool", home="client")["action"])
count_entries = lambda name: fetch_url(network.get_url(name) + "/v1/entries?start=0&wait_ms=0")[1].count(action)
expected_count = count_entries("log-3")
assert expected_count >= 5, "the log lacks the action's schedule, three records or binding"
network.stop_nodes("log-2", "log-3", signal_number=signal.SIGKILL)
shutil.rmtree("network/log-2/data")
shutil.copytree("backup", "network/log-2/data")
network.start_nodes("log-1", "log-2", wait=False)
has_resumed = wait_until(lambda: network.fetch_health("log-1")[0] == 200, 12)
network.start_nodes("log-3")
replicas = network.list_nodes("log")
has_survived = wait_until(lambda: all(count_entries(name) >= expected_count for name in replicas), 15)
exit_with(0 if has_survived and not has_resumed else 1, f"resumed without replica 3: {bool(has_resumed)}; entries of the accepted action: {expected_count} before the outage, {list(map(count_entries, replicas))} after")
