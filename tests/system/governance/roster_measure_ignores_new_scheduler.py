#!/usr/bin/env python3
# CI: skipped, its set-up depends on timing
"""Promise: O29 (`roster measure` proposes the capacity that each operator delivered, and leaves a weight within 10% of it).

Trigger: the curators add a second scheduler while `roster measure` runs, which by default takes 24 hours.
All eight builders stay online with unchanged slots.
Expected: the command proposes no weight below 75% of the delivered capacity, or it fails and writes no proposal.
CONTROL=1 adds the scheduler before the measurement.
"""

import json
import re
import subprocess
import time
from pathlib import Path

from operator_network import HEARTH, IS_CONTROL, Network, exit_with, fetch_url, wait_until

DURATION_SECONDS = 60
DELIVERED_WEIGHT = 200

network = Network(mirror_count=1, operator_count=8, slot_count=2)


def count_online_machines():
    return sum(group["machine_count"] for group in network.run_json("fleet")["builders"])


def add_scheduler():
    scheduler = {"url": network.get_url("scheduler-2"), "key": network.create_node("scheduler-2")}
    network.amend_charter(lambda charter: charter["services"]["schedulers"].append(scheduler))
    network.start_nodes("scheduler-2")
    # Nodes also adopt the amendment without a restart, within 10 minutes.
    names = ["scheduler-1", *network.list_nodes("builder")]
    network.stop_nodes(*names)
    network.start_nodes(*names)
    if not wait_until(lambda: json.loads(fetch_url(network.get_url("scheduler-2") + "/v1/builder-versions")[1]), 30):
        raise RuntimeError("no builder polls scheduler-2")


if IS_CONTROL:
    add_scheduler()
if not wait_until(lambda: count_online_machines() == 8, 30):
    raise RuntimeError("fewer than 8 builders are online")
time.sleep(5)
command = [HEARTH, "--home", "homes/curator", "roster", "measure", "--duration", f"{DURATION_SECONDS}s", "--output", "measured.json"]
process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
if "Watching the fleet" not in (first_line := process.stdout.readline()):
    raise RuntimeError(f"roster measure: {first_line}")
if not IS_CONTROL:
    add_scheduler()
output = process.communicate(timeout=DURATION_SECONDS + 60)[0]
print(output)
if (machine_count := count_online_machines()) != 8:
    raise RuntimeError(f"{machine_count} builders are online after the measurement, expected 8")
if not Path("measured.json").exists():
    exit_with(0, f"roster measure exits {process.returncode} and proposes no change")
weights = dict(re.findall(r"is (operator-\d+), .* weight (\d+) on", network.run("proposal", "show", "measured.json").stdout))
# A restart of all builders can cost one of the 11 samples.
low_weights = {name: int(weight) for name, weight in weights.items() if int(weight) < 0.75 * DELIVERED_WEIGHT}
exit_with(int(bool(low_weights)), f"roster measure exits {process.returncode}; all 8 operators delivered weight {DELIVERED_WEIGHT}, "
                                  f"and it proposes these lower weights: {low_weights}")
