#!/usr/bin/env python3
"""Promise: O9 (`fsck` exits 3 for a problem), O10 (data of 8aa4b1e opens whole).

Trigger: `fsck mirror` on an intact directory that 8aa4b1e wrote, such as a backup. CONTROL=1 uses one of f65d1ca.
Expected: exit status 0.
Seen: exit status 3.
"""

import os
import signal
import time

import mirror_devnet as base


def check_case(network):
    network.binary = os.environ["HEARTH_F65D1CA" if base.IS_CONTROL else "HEARTH_8AA4B1E"]
    network.start_network("--operators", 3)
    time.sleep(3)
    network.stop_node("mirror-0", signal.SIGTERM)
    arguments = ("fsck", "mirror", "--config", network.get_config_path("mirror-0"))
    network.run_hearth(*arguments, must_succeed=True)
    network.binary = "hearth"
    result = network.run_hearth(*arguments)
    return result.returncode == 0, f"fsck exits {result.returncode}: {' '.join(result.stdout.split())}"


base.run_case(check_case)
