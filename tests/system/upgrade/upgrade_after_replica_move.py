#!/usr/bin/env python3
"""Promises: O10, O1, O6.
Trigger: under f65d1ca, one amendment changes the URL of ONE replica of five. Then step 1 of the upgrade.
With FAULT=kill there is no upgrade: all replicas get SIGKILL after the amendment and before their next index snapshot.
Expected: the log returns, because all five replicas run with intact disks.
Got: four replicas dial the founding URL of the fifth and never finish their recovery. The log serves nothing.
CONTROL=1 changes no URL.
"""

import os
import signal

from operator_network import HEARTH, IS_CONTROL, Network, exit_with, is_healthy, wait_until

is_upgrade = os.environ.get("FAULT") != "kill"
network = Network(replica_count=5, mirror_count=1, binary=os.environ["HEARTH_F65D1CA"] if is_upgrade else HEARTH)
replicas = network.list_nodes("log")
if not IS_CONTROL:
    network.amend_charter(
        lambda charter: charter["replicas"][4].update(url="http://127.0.0.1:7415"), network.list_replica_key_files()
    )
    network.stop_nodes("log-5")
    network.update_config("log-5", listen="127.0.0.1:7415")
    network.start_nodes("log-5")
if is_upgrade:
    # The same restart succeeds without the upgrade.
    network.stop_nodes(*replicas)
    network.start_nodes(*replicas)
network.stop_nodes(*replicas, signal_number=signal.SIGTERM if is_upgrade else signal.SIGKILL)
network.binary = HEARTH
network.start_nodes(*replicas, wait=False)
if wait_until(lambda: is_healthy(network, *replicas), 60):
    exit_with(0, "all five replicas are healthy after the restart")
healthy_count = sum(is_healthy(network, name) for name in replicas)
exit_with(1, f"{healthy_count} of 5 replicas are healthy 60 s after the restart; log-1: {network.fetch_health('log-1')}")
