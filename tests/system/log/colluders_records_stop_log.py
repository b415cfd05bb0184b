#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise: B7 (10% of the operators collude), L9 (a flood delays only its own kind of request, and the excess gets 429),
#   L2 and L14 (limits on records bound what an operator costs).
# Trigger: three packages have 200 outputs each, as large Debian sources do. After they are accepted, 20 of 200 operators
#   append the extra records that the log allows them (26 MB in all), and then one request of 0.7 MB that repeats three small
#   records. As any client does, they send it to the next replica after a timeout.
# Expected: another channel's appends keep getting receipts, with no gap over 5 s.
# CONTROL=1 gives each of those operators one record for each action, and sends the same last request.
import os
import struct

from core_network import DELEGATION, REVOCATION, AppendProbe, MockedNetwork, Package, SigningKey
from operator_network import IS_CONTROL, exit_with, wait_until

OPERATOR_COUNT, COLLUDER_COUNT, OUTPUT_COUNT = 200, 20, 200
RECORDS_PER_KEY = 1 if IS_CONTROL else 16
RECORDS_PER_REQUEST = 16
MAX_REQUEST_COUNT = 3
MAX_GAP_SECONDS = 5

network = MockedNetwork(channels=("stable", "other"), has_mirror=False)
network.admit_operators(OPERATOR_COUNT)
output_names = [f"plugin-of-a-large-source-{index:03}" for index in range(OUTPUT_COUNT - 1)]
packages = [Package(name, output_names=output_names) for name in ("compiler", "kernel", "office")]
action_ids = [package.compute_action_id() for package in packages]
network.publish_packages("stable", packages)
network.schedule_actions((package.compute_derivation_id(), package.compute_action_id()) for package in packages)


def create_outputs():
    return [(name, os.urandom(32) + struct.pack("<Q", 100)) for name in ("out", *output_names)]


for action_id in action_ids:
    outputs = create_outputs()
    honest_keys = network.builder_keys[COLLUDER_COUNT : 2 * COLLUDER_COUNT + 1]
    network.append_submissions([network.sign_record(key, action_id, outputs) for key in honest_keys])
    if not wait_until(lambda: network.fetch_verdict(network.leader_name, action_id) == "accepted"):
        raise RuntimeError("an action is not accepted after 30 s")
small_records = [network.sign_record(network.builder_keys[0], action_id, None) for action_id in action_ids]
network.append_submissions(small_records)

colluder_keys = network.builder_keys[:COLLUDER_COUNT]
for operator_id in range(0 if IS_CONTROL else COLLUDER_COUNT):
    colluder_keys.append(SigningKey.generate())
    network.append_submissions([network.sign_key_entry(kind, operator_id, colluder_keys[-1]) for kind in (DELEGATION, REVOCATION)])
records = [network.sign_record(key, each, create_outputs()) for each in action_ids for key in colluder_keys for _ in range(RECORDS_PER_KEY)]
for start in range(0, len(records), RECORDS_PER_REQUEST):
    wait_until(lambda: network.try_append(records[start : start + RECORDS_PER_REQUEST]), 60)

probe = AppendProbe(network, "other")
request_count = 0
while request_count < MAX_REQUEST_COUNT:
    request_count += 1
    if network.try_append(small_records * 1365, timeout_seconds=3):
        break
gap_seconds = probe.stop_probe(30)
exit_with(
    int(gap_seconds > MAX_GAP_SECONDS),
    f"after {len(records)} records of {COLLUDER_COUNT} operators and a request of duplicates, no append got a receipt for {gap_seconds:.1f} s",
)
