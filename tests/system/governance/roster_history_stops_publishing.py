#!/usr/bin/env python3
# CI: required
"""Promise: no answer grows with the roster's history.
Trigger: curators reweight 340 operators with long names 30 times, and each proposal fills a log entry.
Expected: `/v1/state` and a new client's stored rosters stay as large as after the fifth proposal, and the commands work.
CONTROL=1 makes no further proposal.
"""

import random
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, exit_with, fetch_url

FIELD_PRIME = 2**255 - 19


def generate_public_key():
    curve_constant = -121665 * pow(121666, -1, FIELD_PRIME)
    while True:
        y = random.randrange(2, FIELD_PRIME - 1)
        if pow((y * y - 1) * (curve_constant * y * y + 1), (FIELD_PRIME - 1) // 2, FIELD_PRIME) == 1:
            return y.to_bytes(32, "little").hex()


def reweight_volunteers(capacities):
    for capacity in capacities:
        for volunteer in volunteers:
            # Another platform, so that the draws of the packages do not change.
            volunteer["capacity"] = {"aarch64-linux": capacity}
        network.submit_roster()


def measure_sizes(home):
    """Returns the bytes of `/v1/state`, and those of a new client's files after an install."""
    network.init_client(home)
    network.run("install", "tool", home=home)
    stored_bytes = sum(path.stat().st_size for path in Path("homes", home).rglob("*") if path.is_file())
    return len(fetch_url(network.get_url("log-1") + "/v1/state")[1]), stored_bytes


random.seed(1)
network = Network(mirror_count=1)
network.publish([create_package("tool")])
volunteers = [{"name": f"volunteer-{index:0118}", "root_key": generate_public_key()} for index in range(340)]
network.operators += volunteers
reweight_volunteers(range(1, 6))
before = measure_sizes("early")
reweight_volunteers([] if IS_CONTROL else range(6, 30))
after = measure_sizes("late")
network.run("upgrade", home="early")
network.publish([create_package("tool"), create_package("other")])
network.run("status", "--channel", "stable")
network.run("yank", "tool", "1", "-m", "test", "--channel", "stable")
network.run("audit", "--log", home="late")
has_grown = after[0] > before[0] or after[1] > 1.5 * before[1]
exit_with(int(has_grown), f"the state and a client's files have {before} bytes after 5 proposals, and {after} after the rest")
