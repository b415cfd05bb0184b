#!/usr/bin/env python3
# CI: skipped, it needs a released binary
"""Promises: O25 (until the last node is upgraded, any node can return to the previous binary), V11 (an install needs no replica),
O18 (an accepted loss keeps the newest history of any mirror), B2.

Trigger: the mirror of a network of a58d3112 is upgraded, while the scheduler is not. The replicas then lose their disks, and the mirror
returns to a58d3112.
Expected: the mirror keeps its copy of the log, so a new client installs, and `--accept-data-loss` keeps every entry.
Got: a58d3112 takes the entries of the operator index for damage, and deletes `evidence/` at its start.
CONTROL=1 restarts the mirror with a58d3112 instead of upgrading it.
"""

import os
import shutil
import signal
import time

from operator_network import HEARTH, IS_CONTROL, Network, create_package, exit_with, fetch_url, summarize_result, wait_for_health, wait_until

RELEASED_HEARTH = os.environ["HEARTH_A58D3112"]


def get_evidence_size():
    status, body = fetch_url(network.get_url("mirror-1") + "/v1/evidence-size")
    return int(body) if status == 200 else None


network = Network(mirror_count=1, operator_count=3, binary=RELEASED_HEARTH)
network.publish([create_package("tool")])
network.stop_nodes("mirror-1")
network.start_nodes("mirror-1", binary=RELEASED_HEARTH if IS_CONTROL else HEARTH)
network.publish([create_package("tool", "2")])
# A mirror syncs its head every 5 s.
time.sleep(7)
expected_size, replicas = get_evidence_size(), network.list_nodes("log")
network.stop_nodes(*replicas, signal_number=signal.SIGKILL)
for name in replicas:
    shutil.rmtree(f"network/{name}/data")

network.stop_nodes("mirror-1")
network.start_nodes("mirror-1", wait=False)
wait_until(lambda: get_evidence_size() is not None)
wait_until(lambda: get_evidence_size() != expected_size, 40)
size = get_evidence_size()
network.init_client("user")
install = network.run("install", "tool", home="user", check=False)
network.start_nodes(*replicas, wait=False, binary=HEARTH)
time.sleep(5)
acceptance = network.run("replica", "declare-lost", "--accept-data-loss", "--data-directory", "network/log-1/data", binary=HEARTH, check=False)
has_held = size == expected_size and install.returncode == acceptance.returncode == 0 and wait_for_health(network, replicas)
exit_with(int(not has_held), f"the mirror serves {size} of {expected_size} entries; `install` gives {summarize_result(install)}; "
          f"`--accept-data-loss` gives {summarize_result(acceptance)}")
