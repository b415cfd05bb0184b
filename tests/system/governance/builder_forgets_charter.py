#!/usr/bin/env python3
"""Promises: B4, O8.
Trigger: the three replicas are replaced one at a time. The builders follow the amendments.
Then they restart.
Expected: the next release is built.
Got: a builder keeps the charter only in memory, so it dials the replicas of the trust file for ever. It still takes runs,
but no record reaches the log.
CONTROL=1 omits the last restart.
"""
from operator_network import *

network = Network()
builders = network.list_nodes("builder")


def restart_builders():
    network.stop_nodes(*builders)
    network.start_nodes(*builders)


network.replace_replica(3, 4)
network.replace_replica(2, 5)
# This replaces a wait of ten minutes for the builders' periodic refresh of the charter.
restart_builders()
network.publish([create_package("first")], wait_seconds=90)
network.init_client("client")
network.run("install", "first", home="client")
# The release is logged while replica 1 exists, and built afterwards, so the result does not depend on `publish`.
network.stop_nodes("scheduler-1")
network.publish([create_package("first"), create_package("second")], wait_seconds=0)
network.replace_replica(1, 6)
if not IS_CONTROL:
    restart_builders()
network.start_nodes("scheduler-1")
install_package = lambda: network.run("install", "second", home="client", check=False)
is_installed = wait_until(lambda: install_package().returncode == 0, 120, 2)
print(network.read_log("builder-1", 2))
exit_with(0 if is_installed else 1, f"install of the release after the replacements: {summarize_result(install_package())}")
