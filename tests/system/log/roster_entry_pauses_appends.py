#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise: no entry within the limits holds the state's lock for long (journal/bounded-state-work.md).
# Trigger: 200,000 actions are open, each with one vote. The curators suspend one of 20 operators.
# Expected: another channel's appends keep getting receipts, with no gap over 1 s.
# Got: the roster entry judges every open action in one command.
# CONTROL=1 has 200 open actions.
# Tier: timed
import struct
import time

from core_network import AppendProbe, MockedNetwork, Package
from operator_network import IS_CONTROL, exit_with, wait_until

ACTION_COUNT, OPERATOR_COUNT, MAX_GAP_SECONDS = 200 if IS_CONTROL else 200_000, 20, 1

network = MockedNetwork(channels=("stable", "other"), has_mirror=False)
network.admit_operators(OPERATOR_COUNT)
packages, outputs = [Package(f"package-{index}") for index in range(ACTION_COUNT)], [("out", bytes(32) + struct.pack("<Q", 100))]
action_ids = [package.compute_action_id() for package in packages]
network.publish_packages("stable", packages)
network.schedule_actions(zip((package.compute_derivation_id() for package in packages), action_ids))
network.append_submissions([network.sign_record(network.builder_keys[index % OPERATOR_COUNT], action_id, outputs) for index, action_id in enumerate(action_ids)])
time.sleep(10)
probe = AppendProbe(network, "other")
if not wait_until(lambda: probe.receipt_count > 20, 60):
    raise RuntimeError("the probe gets no receipts")
idle_gap_seconds, probe.max_gap_seconds = probe.max_gap_seconds, 0
network.operators[-1]["suspended"] = True
network.submit_roster()
gap_seconds = probe.stop_probe()
exit_with(
    int(gap_seconds > MAX_GAP_SECONDS),
    f"with {ACTION_COUNT} open actions, the longest gap between receipts was {idle_gap_seconds:.2f} s before a roster entry, and {gap_seconds:.2f} s during it",
)
