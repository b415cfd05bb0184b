#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B3 and V6 (an accepted result stays accepted, despite dissent), B7, V8 (colluders alone cannot fail a reproducible output).
# Trigger: `application` is accepted and installs. Its build graph has 30 packages with 100 outputs, of which one each is honestly
#   nondeterministic. The 40 colluders among 400 operators then append the records that the log allows for those 30 bound actions.
# Expected: a new client still installs `application`.
# Got: a bundle holds about 900 of the colluders' records for each action that one binding's witnesses do not prove. It exceeds 128 MiB,
#   so every mirror refuses it, permanently.
# CONTROL=1 omits the colluders' records. OUTPUT_COUNT=3 ACTION_COUNT=750 uses as many outputs as a command has by default.
import os
import struct

from colluder_network import ColluderNetwork
from core_network import DELEGATION, REVOCATION, Package
from nacl.signing import SigningKey
from operator_network import IS_CONTROL, exit_with, summarize_result

EXTRA_RECORD_COUNT = 16
OUTPUT_COUNT, ACTION_COUNT = int(os.environ.get("OUTPUT_COUNT", "100")), int(os.environ.get("ACTION_COUNT", "30"))


def create_blob():
    return os.urandom(32) + struct.pack("<Q", 100)


network = ColluderNetwork()
names = [f"package-component{index:03}" for index in range(OUTPUT_COUNT - 1)]
suites = [Package(f"suite-{index:04}", output_names=names) for index in range(ACTION_COUNT)]
action_ids = [suite.compute_action_id() for suite in suites]
network.publish_packages("stable", suites)
network.schedule_actions((suite.compute_derivation_id(), suite.compute_action_id()) for suite in suites)
for level in (0, 1):
    network.append_submissions(
        [network.sign_record(key, action_id, [("out", network.blob), (names[0], create_blob())], level) for action_id in action_ids for key in network.honest_keys]
    )
network.wait_until_accepted(action_ids[-1])
network.accept_application(suites)

records = []
if not IS_CONTROL:
    revoked_keys = [SigningKey.generate() for _ in range(EXTRA_RECORD_COUNT)]
    network.append_submissions([network.sign_key_entry(kind, *each) for kind in (DELEGATION, REVOCATION) for each in enumerate(revoked_keys)])
    # The bundle keeps each repeated record that differs from the operator's first one in a further output.
    common_blob = create_blob()
    variants = [
        [(name, create_blob() if variant_index > 1 and index == (variant_index - 2) % OUTPUT_COUNT else common_blob) for index, name in enumerate(["out", *names])]
        for variant_index in range(1 + EXTRA_RECORD_COUNT)
    ]
    variants[0] = [("out", create_blob())]
    for action_id in action_ids:
        records += [network.sign_record(key, action_id, outputs) for key in revoked_keys for outputs in variants[1:]]
        for level in (0, 1):
            records += [network.sign_record(key, action_id, outputs, level) for key in network.colluder_keys for outputs in variants[: 1 + EXTRA_RECORD_COUNT // 2]]
    network.append_submissions(records)
result = network.install_application("second")
exit_with(int(result.returncode != 0), f"after {len(records)} records of the colluders, a new client's install of the accepted package gave {summarize_result(result)}")
