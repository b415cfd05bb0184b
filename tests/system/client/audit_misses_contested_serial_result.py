#!/usr/bin/env python3
# CI: required
# Promise: A3 (`audit` exits 3 for a contested package), B2 (disagreements stay visible).
# Trigger: on seven operators, the base runs of a package differ, and three serial runs then agree on the most frequent variant.
#   A user installs it. The other four operators then vouch for other bytes at the serial level.
# Expected: `hearth audit` exits 3.
# CONTROL=1 has no dispute, so the acceptance and the contest are at the base level.
import json
import os
import struct

from core_network import MockedNetwork, Package
from operator_network import IS_CONTROL, exit_with, wait_until

BASE, SERIAL = 0, 1
ACCEPTED_OUTPUTS = []


def create_outputs():
    return [("out", os.urandom(32) + struct.pack("<Q", 100))]


def append_records(votes, level):
    network.append_submissions([network.sign_record(network.builder_keys[index], action_id, outputs, level) for index, outputs in votes])


network = MockedNetwork()
network.admit_operators(7)
package = Package("tool")
action_id = package.compute_action_id()
network.publish_packages("stable", [package])
network.schedule_actions([(package.compute_derivation_id(), action_id)])
if not IS_CONTROL:
    other_outputs = create_outputs()
    append_records([(0, ACCEPTED_OUTPUTS), (1, ACCEPTED_OUTPUTS), (2, other_outputs), (3, other_outputs)], BASE)
    # An operator that differs from itself counts toward the dispute proof.
    append_records([(0, other_outputs), (1, other_outputs), (2, ACCEPTED_OUTPUTS), (3, ACCEPTED_OUTPUTS)], BASE)
level = BASE if IS_CONTROL else SERIAL
append_records([(index, ACCEPTED_OUTPUTS) for index in range(3)], level)
network.init_client("user")
if not wait_until(lambda: network.run("install", "tool", home="user", check=False).returncode == 0):
    raise RuntimeError(f"`install` fails for 30 s: {network.run('why', 'tool', home='user', check=False)}")
contesting_outputs = create_outputs()
append_records([(index, contesting_outputs) for index in range(3, 7)], level)
wait_until(lambda: network.run("audit", home="user", check=False).returncode == 3, 35, 2)
result = network.run("--json", "audit", home="user", check=False)
report = json.JSONDecoder().raw_decode(result.stdout)[0]
print(network.run("why", "tool", home="user", check=False).stdout)
print("Under a policy without a cached acceptance, `audit` exits", network.run("audit", "--policy", "three", home="user", check=False).returncode)
exit_with(
    int(result.returncode != 3),
    f"`audit` of a package that 4 of 7 operators contest exits {result.returncode}, with is_checked_against_log = {report['is_checked_against_log']} "
    f"and the dissenters {[each['dissenters'] for each in report['advisories']]}",
)
