#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promise M10: damaged evidence is rebuilt from the log. docs/log.md#attestations requires no mirror to reach a majority of the replicas.

Trigger: a healthy mirror reaches one of five replicas, and restarts with one flipped bit in `evidence/leaves`.
Expected: it reads the log again from that replica, as it has followed it, and an install from it succeeds.
CONTROL=1 lets it reach every replica.
"""

import json
import signal
import time

import mirror_devnet as base
from log_devnet import flip_bit

NAME = "mirror-0"


def check_case(network):
    network.start_network("--operators", 3)
    network.stop_node(NAME, signal.SIGTERM)
    with open(network.get_config_path(NAME), "a") as config:
        config.write("[url_overrides]\n")
        for index, name in enumerate([] if base.IS_CONTROL else network.list_nodes("log")[1:]):
            config.write(f'{json.dumps(network.urls[name])} = "http://127.0.0.1:{9100 + index}"\n')
    network.start_node(NAME)
    network.publish_release(base.format_synthetic_package("tool", 1))

    def install_package():
        return network.install_in_new_home("tool", "--source", network.urls[NAME], "--no-mirrors", timeout_seconds=20)

    base.require(base.wait_until(lambda: install_package().returncode == 0, 30), "the mirror does not follow the log")
    network.wait_for_health([NAME])
    # A mirror syncs its head every 5 s.
    time.sleep(6)
    network.stop_node(NAME, signal.SIGTERM)
    flip_bit(network.get_data_directory(NAME) + "/evidence/leaves", 100)
    network.start_node(NAME)
    is_repaired = base.wait_until(lambda: network.get_health(NAME)[0] == 200 and install_package().returncode == 0, 60, 1)
    return is_repaired, (f"the mirror serves {network.get_evidence_size(NAME)} of {network.get_evidence_size('mirror-1')} entries, "
                         f"/health answers {network.get_health(NAME)}, and an install from it exits {install_package().returncode}")


base.run_case(check_case)
