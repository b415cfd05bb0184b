#!/usr/bin/env python3
# CI: required
# Promises: V10 (a waiver takes its operator's variant of a disputed output), B7.
# Trigger: 16 packages with 240 outputs are bound as local. The 40 colluders
#   among 400 operators vote at both levels after the bindings, before the waived operator does.
# Expected: a client with that waiver installs the variants of the waived operator.
# Got: late votes on a local action are optional, and each action's share of the bundle holds only its earliest ones.
# CONTROL=1 appends the waived operator's votes before the colluders'.
import os
import struct
from pathlib import Path

from colluder_network import ColluderNetwork
from core_network import Package
from operator_network import IS_CONTROL, exit_with, summarize_result

ACTION_COUNT, OUTPUT_COUNT, WAIVED_ID = int(os.environ.get("ACTION_COUNT", "16")), 240, 100


def create_blob():
    return os.urandom(32) + struct.pack("<Q", 100)


network = ColluderNetwork()
names = [f"part-{index:03}".ljust(120, "x") for index in range(OUTPUT_COUNT - 1)]
suites = [Package(f"suite-{index:02}", output_names=names) for index in range(ACTION_COUNT)]
action_ids = [suite.compute_action_id() for suite in suites]
network.publish_packages("stable", suites)
network.schedule_actions((suite.compute_derivation_id(), suite.compute_action_id()) for suite in suites)
for level in (0, 1):
    network.append_submissions([network.sign_record(key, action_id, [("out", create_blob())], level) for action_id in action_ids for key in network.honest_keys])
outputs = [(name, create_blob()) for name in ["out", *names]]
colluder_votes = [network.sign_record(key, action_id, outputs, level) for action_id in action_ids for key in network.colluder_keys for level in (0, 1)]
waived_votes = [network.sign_record(network.builder_keys[WAIVED_ID], action_id, [("out", network.blob)]) for action_id in action_ids]
network.append_submissions(waived_votes + colluder_votes if IS_CONTROL else colluder_votes + waived_votes)
network.wait_for_mirror()
Path("policy.toml").write_text(f'version = 1\nbase = "default"\n[[waivers]]\nroot_key = "{network.operators[WAIVED_ID]["root_key"]}"\n')
network.init_client("client", "--policy", "policy.toml")
result = network.run("install", *(suite.name for suite in suites), home="client", check=False)
print(result.stdout, result.stderr)
exit_with(int(result.returncode != 0), f"the install with a waiver gave {summarize_result(result)}")
