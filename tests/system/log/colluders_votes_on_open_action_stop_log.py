#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promises: B7 and B6 (10% of the operators collude, and scheduling does not stall), L9, L14 (the records are within every quota and limit).
# Trigger: two honest operators of 400 have voted on an open action with 100 outputs. The 40 colluders each vouch for outputs of their own,
#   and append the 16 further records that the log allows.
# Expected: another channel's appends keep getting receipts, with no gap over 3 s.
# Got: after each record every replica judges the action again, and walks the draw once for each output and each distinct content.
# CONTROL=1 appends the same records before the honest votes, when the judge returns at once.
# OUTPUT_COUNT=3 ACTION_COUNT=30 shows the same with the default outputs of a command.
import os
import struct
import time

from core_network import AppendProbe, MockedNetwork, Package, encode_list
from harness import send_request
from operator_network import IS_CONTROL, exit_with

OPERATOR_COUNT, COLLUDER_COUNT, EXTRA_RECORD_COUNT = 400, 40, 16
OUTPUT_COUNT, ACTION_COUNT = int(os.environ.get("OUTPUT_COUNT", "100")), int(os.environ.get("ACTION_COUNT", "1"))
MAX_GAP_SECONDS = 3

network = MockedNetwork(channels=("stable", "other"), has_mirror=False)
network.admit_operators(OPERATOR_COUNT)
names = [f"part-{index:03}" for index in range(OUTPUT_COUNT - 1)]
packages = [Package(f"suite-{index}", output_names=names) for index in range(ACTION_COUNT)]
action_ids = [package.compute_action_id() for package in packages]
network.publish_packages("stable", packages)
network.schedule_actions((package.compute_derivation_id(), package.compute_action_id()) for package in packages)


def sign_votes(key, blob_id):
    outputs = [(name, blob_id + struct.pack("<Q", 100)) for name in ["out", *names]]
    return [network.sign_record(key, action_id, outputs) for action_id in action_ids]


def sign_colluder_votes():
    """The judge tries the contents in the order of their ids, so the colluders' ids start with zero bytes."""
    return [record for key in network.builder_keys[:COLLUDER_COUNT] for record in sign_votes(key, bytes(4) + os.urandom(28))]


honest_id = os.urandom(32)
honest_records = [record for key in network.builder_keys[-2:] for record in sign_votes(key, honest_id)]
colluder_records = [record for _ in range(1 + EXTRA_RECORD_COUNT) for record in sign_colluder_votes()]
if not IS_CONTROL:
    network.append_submissions(honest_records)
term, probe, started_at = network.get_max_term(), AppendProbe(network, "other"), time.monotonic()
for start in range(0, len(colluder_records), 4096):
    body = encode_list(colluder_records[start : start + 4096])
    status = send_request(network.get_url(network.leader_name) + "/v1/append", body, timeout_seconds=120)[0]
    print(f"status {status} for {len(body)} bytes after {time.monotonic() - started_at:.1f} s")
gap_seconds = probe.stop_probe(180)
if IS_CONTROL:
    network.append_submissions(honest_records)
exit_with(
    int(gap_seconds > MAX_GAP_SECONDS),
    f"after {len(colluder_records)} records on {ACTION_COUNT} open actions with {OUTPUT_COUNT} outputs, sent once, no append of another channel got a receipt "
    f"for {gap_seconds:.1f} s; the term rose by {network.get_max_term() - term}",
)
