#!/usr/bin/env python3
"""Promises: V12, O8, U1.
Trigger: replicas 2 and 3 of three are replaced, and a client verifies both amendments. The two retired machines are then
started from old backups, and continue their own log after `declare-lost 1`.
Expected: the client never counts the replaced keys again, and refuses a charter older than the one that it has seen.
Got: `publish` reports a release that only the retired replicas hold, `network show` prints the founding charter, and
`audit --log` accepts their checkpoint as the proof of a fork, after which the client fetches nothing (exit 5).
CONTROL=1 leaves the retired machines off.
"""
from operator_network import *

network = Network()
network.publish([create_package("tool")])
network.init_client("admin")
retired = ["log-2", "log-3"]
for name in retired:
    network.stop_nodes(name)
    shutil.copytree(f"network/{name}/data", f"backup-{name}")
    network.start_nodes(name)
network.replace_replica(2, 4)
network.replace_replica(3, 5)
time.sleep(3)
network.run("install", "tool")
network.run("upgrade")
if not IS_CONTROL:
    for name in retired:
        shutil.rmtree(f"network/{name}/data")
        shutil.copytree(f"backup-{name}", f"network/{name}/data")
    network.start_nodes(*retired, wait=False)
    time.sleep(2)
    network.run("replica", "declare-lost", 1, "--data-directory", "network/log-2/data")
    wait_until(lambda: all(network.fetch_health(name)[0] == 200 for name in retired), 30)

# Each command starts at a random replica of the trust file.
problems = set()
for index in range(12):
    message = f"release-marker-{index}."
    result = network.publish([create_package("tool", f"2.{index}")], "--message", message, wait_seconds=0, check=False)
    is_logged = lambda: message.encode() in fetch_url(network.get_url("log-4") + "/v1/entries?start=0&wait_ms=0")[1]
    if result.returncode == 0 and not wait_until(is_logged, 2):
        problems.add("publish exited 0 for a release that the log does not hold")
    if "sequence = 0" in network.run("network", "show", check=False).stdout:
        problems.add("network show printed charter 0 after charter 2")
for _ in range(12):
    network.run("audit", "--log", check=False)
if (result := network.run("upgrade", check=False)).returncode == 5:
    problems.add("after audit --log, upgrade exits 5")
exit_with(1 if problems else 0, f"problems: {sorted(problems)}")
