#!/usr/bin/env python3
# Promise: O8, docs/networks.md#how-nodes-follow-amendments ("A builder also looks within about 20 s of a change of the replicas").
# Trigger: a builder starts while the scheduler is paused, and a replica is replaced before the scheduler restarts.
# Expected: the builder stores the amendment within 45 s of that restart.
# Got: it takes the first `hearth-replicas-hash` as its baseline, and keeps the old charter.
# CONTROL=1 does not restart the builder.
import signal
import time
from pathlib import Path

import operator_network as lib
network = lib.Network()
network.publish([lib.create_package("first")])
# Every builder receives a response to a poll.
time.sleep(6)
network.processes["scheduler-1"].send_signal(signal.SIGSTOP)
if not lib.IS_CONTROL:
    network.stop_nodes("builder-1", signal_number=signal.SIGKILL)
    network.start_nodes("builder-1")
time.sleep(5)
network.replace_replica(3, 4)
time.sleep(1)
# A restart discards the polls that are queued with the earlier charter.
network.stop_nodes("scheduler-1", signal_number=signal.SIGKILL)
network.start_nodes("scheduler-1")


def list_outdated_builders():
    url = network.get_url("log-4").encode()
    return [name for name in network.list_nodes("builder") if not any(url in path.read_bytes() for path in Path(f"network/{name}").rglob("amendments"))]


lib.wait_until(lambda: not list_outdated_builders(), 45, 1)
outdated_builders = list_outdated_builders()
lib.exit_with(1 if outdated_builders else 0, f"builders without the amendment after 45 s: {outdated_builders}")
